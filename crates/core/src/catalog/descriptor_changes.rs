//! Which commands change a fork's descriptor, and when each descriptor last changed.

use super::{Catalog, CatalogCommand, ForkEntry};
use crate::TopicId;

/// A set of forks. It also selects those that are created later.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ForkSelector {
    Name(String),
    /// One fork, or the forks of one branch.
    Id(TopicId),
    /// One fork and its descendants.
    Tree(TopicId),
    All,
}

impl CatalogCommand {
    /// The forks that the command can drop or change, or whose lease it can shorten. No node may
    /// hold a descriptor lease on one of them when it is proposed.
    pub fn find_changed_forks(&self) -> Option<ForkSelector> {
        match self {
            Self::Audited { command, .. } | Self::Guarded { command, .. } => {
                command.find_changed_forks()
            }
            Self::Drop { expected_id: Some(id), .. }
            | Self::DropBranch { branch_id: id }
            | Self::ShareFork { fork_id: id, .. }
            | Self::AcceptFork { fork_id: id, .. } => Some(ForkSelector::Id(*id)),
            Self::Drop { name, expected_id: None } => Some(ForkSelector::Name(name.clone())),
            Self::DropForkTree { fork_id, .. } => Some(ForkSelector::Tree(*fork_id)),
            Self::RenewForks { fork_ids, lease_ms: Some(_) } => Some(match fork_ids[..] {
                [id] => ForkSelector::Id(id),
                _ => ForkSelector::All,
            }),
            Self::SkipLostEntries { .. }
            | Self::RecoverController { .. }
            | Self::RewindShard { .. }
            | Self::RewindCheckedShard(_) => Some(ForkSelector::All),
            // A descriptor lease ends with `Catalog::get_covered_ms`, before its fork can expire.
            Self::Tick { .. } | Self::AdvanceClock { .. } => None,
            Self::RenewForks { lease_ms: None, .. }
            | Self::ExtendLeases { .. }
            | Self::ChangeBranchPoints(_)
            | Self::ReserveEditLayer
            | Self::Bootstrap { .. }
            | Self::Topology(_)
            | Self::Replay(_)
            | Self::ObjectStore(_)
            | Self::RaiseProtocolVersion { .. }
            | Self::CreateTopic { .. }
            | Self::AlterTopic { .. }
            | Self::AddPartitions { .. }
            | Self::Link(_)
            | Self::FinishTopicDeletion { .. }
            | Self::FinishForkClosure { .. }
            | Self::AdvanceStarts { .. }
            | Self::ExpireRecords { .. }
            | Self::SetBaseFences(_)
            | Self::CreateFork(_)
            | Self::WithForkPointBounds { .. }
            | Self::CreateBranch(_)
            | Self::CreatePrivateTopic { .. }
            | Self::ChargeTails(_)
            | Self::CreateUser { .. }
            | Self::AlterUser { .. }
            | Self::SetPassword { .. }
            | Self::DropUser { .. }
            | Self::NoChange
            | Self::CloseRequest { .. }
            | Self::StartPromotion { .. }
            | Self::RecordPromotionStart(_)
            | Self::FinishPromotionSearch { .. }
            | Self::StopForks
            | Self::FinishStop { .. } => None,
        }
    }
}

impl Catalog {
    pub fn list_selected_fork_ids(&self, selector: &ForkSelector) -> Vec<TopicId> {
        match selector {
            ForkSelector::Name(name) => Vec::from_iter(self.fork_ids.get(name).copied()),
            ForkSelector::Id(id) => {
                let forks = self.get_fork_by_id(*id).into_iter().chain(self.iter_branch_forks(*id));
                forks.map(|fork| fork.descriptor.id).collect()
            }
            ForkSelector::Tree(fork_id) => self.list_tree_fork_ids(*fork_id),
            ForkSelector::All => self.forks.keys().copied().collect(),
        }
    }

    /// Every fork that is created later has a higher ID.
    pub fn get_last_id(&self) -> TopicId {
        self.counters.last_id
    }

    /// False if the descriptor of `fork` is the same as at the catalog index `index`.
    pub fn may_have_changed_after(&self, fork: &ForkEntry, index: u64) -> bool {
        fork.change_index.max(self.min_change_index) > index
    }

    /// False if no fork was dropped, changed or given another lease after the catalog index `index`.
    pub fn may_have_changed_any_fork_after(&self, index: u64) -> bool {
        self.last_change_index.max(self.min_change_index) > index
    }
}
