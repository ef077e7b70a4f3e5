//! The uses of forks that nodes report to the controller.

use forklog_core::catalog::ForkScope;
use forklog_core::{NodeId, TopicId};
use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::resolution::TopicKey;

#[wire_format]
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum UsedForks {
    One(TopicKey) = 0,
    /// Those of the principal with this name, or of its branch.
    OwnedBy(String) = 1,
    /// The parent of this fork, which a promotion appends to.
    ParentOf(TopicKey) = 2,
    /// It replaces uses that exceed the size of a report.
    All = 3,
}

/// It renews only the forks within `scope`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ForkUse {
    pub forks: UsedForks,
    pub scope: ForkScope,
}

impl ForkUse {
    /// Only for an ID that was already authorized.
    pub fn from_id(fork_id: TopicId) -> Self {
        Self { forks: UsedForks::One(TopicKey::Id(fork_id)), scope: ForkScope::All }
    }
}

#[derive(Serialize, Deserialize)]
pub struct UseReport {
    pub node_id: NodeId,
    /// With `uses`, the controller knows each use on this node up to this time of the lease clock.
    pub clock_ms: u64,
    pub uses: Vec<ForkUse>,
    /// Unused, but part of the encoding.
    pub absent_node_ids: Vec<NodeId>,
}
