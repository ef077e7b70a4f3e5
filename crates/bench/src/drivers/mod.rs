//! The Kafka client libraries that can carry the measured traffic. The preparation, the idle
//! agents' polls, the abusive behaviors and the offset queries of the checks always use the
//! built-in client.

mod builtin;
mod java;
#[cfg(feature = "librdkafka")]
mod librdkafka;
mod outcome_sorter;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_client::{Client, Compression, ForkOptions};
use forklog_kafka::records::Record;

pub use builtin::{BuiltinDriver, create_agent_producer};

use crate::checker::{ReplayChecker, Violation};
use crate::operations::{LogEnd, ReadProgress};
use crate::plan::Plan;
use crate::record::{RecordFormat, RecordIdentity};
use crate::workload::ClientLibrary;

/// Returns an error if this build lacks `library`.
pub fn select_driver(library: ClientLibrary) -> anyhow::Result<&'static dyn Driver> {
    match library {
        ClientLibrary::Builtin => Ok(&BuiltinDriver),
        ClientLibrary::Java => Ok(&java::JavaDriver),
        #[cfg(feature = "librdkafka")]
        ClientLibrary::Librdkafka => Ok(&librdkafka::LibrdkafkaDriver),
        #[cfg(not(feature = "librdkafka"))]
        ClientLibrary::Librdkafka => anyhow::bail!(
            "--client librdkafka needs a build with `cargo build --release --features librdkafka`"
        ),
    }
}

/// The outcome of a producer's oldest outstanding records in one partition.
pub struct SendOutcome {
    pub partition: u32,
    pub record_count: usize,
    /// The offset of the first record, or an error message.
    pub result: Result<i64, String>,
}

pub struct ProducerOptions {
    pub client_id: String,
    pub compression: Compression,
    pub on_outcome: Arc<dyn Fn(SendOutcome) + Send + Sync>,
}

pub struct GroupOptions {
    pub client_id: String,
    pub group_id: String,
    pub partitions: Range<u32>,
}

/// In an agent's operations, `client` gives the bootstrap servers and the client ID.
#[async_trait]
pub trait Driver: Sync {
    async fn start_producer(
        &self,
        plan: &Plan,
        options: ProducerOptions,
    ) -> anyhow::Result<Box<dyn RecordSender>>;

    /// Starts at the end of each partition, and returns those offsets by partition.
    async fn join_group(
        &self,
        plan: &Plan,
        options: &GroupOptions,
    ) -> anyhow::Result<(Box<dyn GroupMember>, BTreeMap<u32, i64>)>;

    /// Returns the duration of the request, which is sent once the client has connected.
    async fn create_fork(
        &self,
        client: &Client,
        name: &str,
        options: &ForkOptions,
    ) -> anyhow::Result<Duration>;

    /// Reads each checker's partition from its next offset to the end of its model.
    async fn read_and_check(
        &self,
        client: &Client,
        topic: &str,
        checkers: &mut [ReplayChecker],
        log_end: LogEnd,
        on_progress: &mut (dyn FnMut(ReadProgress) + Send),
    ) -> anyhow::Result<()>;

    /// Returns the offset of each record.
    async fn append_records(
        &self,
        client: &Client,
        topic: &str,
        compression: Compression,
        format: RecordFormat,
        identities: &[RecordIdentity],
    ) -> anyhow::Result<Vec<i64>>;
}

/// An idempotent producer of the production topic.
#[async_trait]
pub trait RecordSender: Send + Sync {
    /// Waits only for buffer space.
    async fn send_record(
        &mut self,
        identity: &RecordIdentity,
        timestamp: i64,
    ) -> anyhow::Result<()>;

    /// Returns once `on_outcome` has been called for every record.
    async fn wait_for_outcomes(&self);
}

pub type RecordVisitor<'a> = dyn FnMut(u32, &Record<'_>) + Send + 'a;

pub enum ReceiveError {
    /// The member continues.
    Transient(String),
    Fatal(String),
    Violation(Violation),
}

#[async_trait]
pub trait GroupMember: Send + Sync {
    /// Calls `visit` with the partition and each of the next records. Cancel-safe.
    async fn receive_records(&mut self, visit: &mut RecordVisitor<'_>) -> Result<(), ReceiveError>;

    async fn commit_and_close(self: Box<Self>) -> anyhow::Result<()>;
}
