//! Consumer groups: the replicated [`GroupStore`] that each shard embeds.

mod backend;
mod command;
mod store;

pub use backend::{BackendError, GroupBackend, RequestContext, TopicReference};
pub use command::{
    CommittedOffset, GroupCommand, GroupKey, MemberRecord, Membership, PartitionId, Protocol, Scope,
};
pub use store::GroupStore;
