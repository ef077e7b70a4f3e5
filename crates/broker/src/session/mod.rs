//! What a connection remembers between requests.

mod fetch;
mod produce;
mod retries;

pub(crate) use self::fetch::{FetchSession, SessionTopic, Slot};
pub(crate) use self::produce::{PartitionAppend, ProduceOutcome, ProduceState};
pub(crate) use self::retries::{ClientLibrary, PYTHON_PACKAGE_NAME, RetryHistory, TrackedBatch};
