//! The messages of descriptor leases. While a node holds one, the fork exists with that descriptor.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::catalog::{ForkScope, Topic};
use forklog_core::fork::ForkDescriptor;
use forklog_core::{NodeId, TopicId};
use forklog_encoding::wire_format;
use forklog_replication::LeaseDuration;
use serde::{Deserialize, Serialize};

use super::resolution::{QuotaViolations, TopicKey};

/// A holder counts it on its time since boot, from before it sent its request.
pub const DESCRIPTOR_LEASE: LeaseDuration =
    LeaseDuration::from_holder_duration(Duration::from_millis(1500));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseHolder {
    pub node_id: NodeId,
    /// Random. A process that replaces a paused one must not confirm the revocation of its leases.
    pub process_id: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DescriptorQuery {
    pub key: TopicKey,
    /// The ID of the descriptor that the sender has, and a catalog index at which it was current.
    pub cached_version: Option<(TopicId, u64)>,
    /// The query counts as a use of a fork that is in this scope.
    pub use_scope: Option<ForkScope>,
    pub requests_lease: bool,
}

#[wire_format]
pub enum DescriptorAnswer {
    Topic(Arc<Topic>) = 0,
    Fork {
        /// `None` if the query's `cached_version` is current.
        descriptor: Option<Arc<ForkDescriptor>>,
        catalog_index: u64,
        /// The duration of the descriptor lease, or 0 for none.
        lease_ms: u32,
    } = 1,
    Missing {
        has_expired: bool,
    } = 2,
}

#[derive(Serialize, Deserialize)]
pub struct DescriptorAnswers {
    /// One for each query.
    pub answers: Vec<DescriptorAnswer>,
    pub owners_over_quota: QuotaViolations,
}
