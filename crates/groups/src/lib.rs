//! Consumer groups: the replicated [`GroupStore`] that each shard embeds, and the [`Coordinator`]
//! that serves Kafka's classic and consumer group protocols for the shards that a node leads.
//!
//! `store`, `classic`, `consumer`, `group`, `scope` and `table` do no I/O and take the time as an
//! argument. `shard` connects them to timers and to the [`GroupBackend`], and `coordinator` to
//! Kafka's messages.

mod backend;
mod classic;
mod command;
mod connection_flags;
mod consumer;
mod consumer_protocol;
mod coordinator;
mod copied_offsets;
mod group;
mod limits;
mod member_history;
mod offset_table;
mod quota;
mod request_history;
mod scope;
mod shard;
mod store;
mod stored_group;
mod table;

pub use backend::{
    BackendError, GroupBackend, GroupSnapshot, Permit, RequestContext, ResolvedLog, TopicReference,
    TransactionalProducer,
};
pub use command::{
    CommittedOffset, ConsumerChanges, GroupCommand, GroupKey, MemberRecord, Membership,
    PartitionId, Protocol, Scope, Silences,
};
pub use connection_flags::{ConnectionFlag, ConnectionFlags};
pub use consumer::{
    Assignor, ConsumerProfile, ConsumerRecord, ConsumerSettings, Partitions, SubscribedTopic,
};
pub use coordinator::Coordinator;
pub use coordinator::{FIRST_TOPIC_ID_VERSION, create_refusal_response};
pub use forklog_kafka::LogEpoch;
pub use limits::MAX_IDENTIFIER_BYTES;
pub use quota::{GroupQuota, is_within_share};
pub use request_history::{RequestEffects, RequestHistory, SendOrigin};
pub use store::{GroupStore, list_stored_groups};
pub use stored_group::StoredGroup;

type KafkaResult<T> = Result<T, kafka_protocol::ResponseError>;
/// A reply that a group may hold. The channel closes if the group is dropped first.
type HeldReply<T> = tokio::sync::oneshot::Receiver<KafkaResult<T>>;
