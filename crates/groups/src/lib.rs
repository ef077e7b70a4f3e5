//! Consumer groups: the replicated [`GroupStore`] that each shard embeds, and the [`Coordinator`]
//! that serves Kafka's classic group protocol for the shards that a node leads.
//!
//! `store`, `classic`, `scope` and `table` do no I/O and take the time as an argument. `shard`
//! connects them to timers and to the [`GroupBackend`], and `coordinator` to Kafka's messages.

mod backend;
mod classic;
mod command;
mod consumer_protocol;
mod coordinator;
mod limits;
mod scope;
mod shard;
mod store;
mod table;

pub use backend::{BackendError, GroupBackend, RequestContext, TopicReference};
pub use command::{
    CommittedOffset, GroupCommand, GroupKey, MemberRecord, Membership, PartitionId, Protocol, Scope,
};
pub use coordinator::Coordinator;
pub use store::GroupStore;

type KafkaResult<T> = Result<T, kafka_protocol::ResponseError>;
