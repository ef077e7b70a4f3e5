//! Replication of state machines with Raft.
//!
//! A [`Host`] is one task that drives all of a node's replicas of one kind of [`StateMachine`]. They
//! share its WAL and its connection to each peer. Other tasks reach a replica by sending the host a
//! closure, so no state is shared and no lock is taken.

mod checkpointer;
mod disk_summary;
#[cfg(fuzzing)]
pub mod fuzzing;
mod host;
mod identity;
mod known_leaders;
mod lease;
mod machine;
mod replica;
mod stalls;
mod transport;
mod wal_record;

pub use disk_summary::DiskSummary;
pub use host::{GroupStatus, Host, HostOptions, HostStatistics, Priority, Replicas, StatusTable};
pub use identity::mark_as_restored;
pub use known_leaders::{KnownLeaders, LeaderTable};
pub use lease::{GrantedLease, HeldLease, LeaseDuration, MAX_CLOCK_DRIFT_PERCENT};
pub use machine::{GroupFiles, GroupId, LeaderCommandSource, NodeId, ReplicaError, StateMachine};
pub use replica::{DiskCredit, Impairment, Lease, Replica, ReplicaSummary, SuffixReplacement};
pub use transport::{
    ANY_NODE, Channel, Dialer, HANDSHAKE_TIMEOUT, LocalProcess, PeerConnection, ProcessIdentity,
    RequestPermit, RpcClient, RpcError, RpcHandler, VersionRange, accept_peer, serve_rpc,
};
