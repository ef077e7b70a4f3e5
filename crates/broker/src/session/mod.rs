//! What a connection remembers between requests.

mod announcer;
mod fetch;
mod positions;
mod produce;
mod retries;

pub(crate) use self::announcer::{Announcer, broadcast_position_changes};
pub(crate) use self::fetch::{FetchSession, SessionTopic, Slot};
pub(crate) use self::produce::{PartitionAppend, ProduceOutcome, ProduceState};
pub(crate) use self::retries::{ClientLibrary, PYTHON_PACKAGE_NAME, RetryHistory, TrackedBatch};
