//! The client side of a link, which keeps no state. See `docs/internals/links.md`.
//!
//! `process` assigns partitions to tasks of `copier`, one for each pair of a source leader and a
//! target leader. A copier moves each partition's `cursor` through fetches and appends.

/// Sends a `LinkRequest`, and returns the content of the `LinkResponse` of the same name.
macro_rules! execute_link {
    ($executor:expr, $variant:ident $fields:tt) => {
        $executor.execute_link(&forklog_api::LinkRequest::$variant $fields).await.and_then(
            |response| match response {
                forklog_api::LinkResponse::$variant(content) => Ok(content),
                _ => Err(forklog_client::ClientError::MalformedResponse(
                    concat!("it does not match the request ", stringify!($variant)).into(),
                )),
            },
        )
    };
}

mod administration;
mod batches;
mod copier;
mod cursor;
mod cutover;
mod error_log;
mod failover;
mod fetch_session;
mod groups;
mod key_comparison;
mod partition_reader;
mod process;
mod retention;
mod source_compaction;
mod source_topics;
mod start_offsets;
mod transactions;

pub use administration::{create_link, find_link, get_status, list_links, resume_partitions};
pub use cutover::{CutoverOptions, cut_over, force_cutover};
pub use process::run_link;

/// The two clusters of a link.
#[derive(Clone)]
pub struct Clients {
    pub source: forklog_client::Client,
    pub target: forklog_client::Client,
}
