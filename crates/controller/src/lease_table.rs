//! The descriptor leases that the controller's leader has granted in its term. It is not replicated.

use forklog_cluster::protocol::{DESCRIPTOR_LEASE, LeaseHolder};
use forklog_core::TopicId;
use forklog_core::catalog::{Catalog, ForkSelector};
use forklog_core::fork::ForkDescriptor;
use forklog_env::HashMap;
use smallvec::SmallVec;
use tokio::time::Instant;

pub(crate) struct DescriptorGrant {
    pub fork_id: TopicId,
    pub holder: LeaseHolder,
    pub expiry_time: Instant,
}

/// The leases that must end before a change.
pub(crate) struct ConflictingLeases {
    pub granted: Vec<DescriptorGrant>,
    /// If an earlier leader can have granted some, the time by which they have ended.
    pub inherited_expiry_time: Option<Instant>,
}

pub(crate) struct LeaseTable {
    pub term: u64,
    /// The earlier leaders' leases end by this time, and cover no fork above `last_inherited_id`.
    inherited_expiry_time: Instant,
    last_inherited_id: TopicId,
    /// Each holder with its expiry time, by fork.
    holders: HashMap<TopicId, SmallVec<[(LeaseHolder, Instant); 1]>>,
    /// The number of changes in progress. No lease is granted on their forks.
    change_counts: HashMap<ForkSelector, u32>,
    /// Those among them that select a tree. Without any, a grant visits no ancestor.
    tree_change_count: u32,
    next_sweep_time: Instant,
}

impl LeaseTable {
    /// `catalog` has all entries of the terms before `term`.
    pub fn new(term: u64, catalog: &Catalog) -> Self {
        let expiry_time = Instant::now() + DESCRIPTOR_LEASE.get_grantor_duration();
        Self {
            term,
            inherited_expiry_time: expiry_time,
            last_inherited_id: catalog.get_last_id(),
            holders: HashMap::default(),
            change_counts: HashMap::default(),
            tree_change_count: 0,
            next_sweep_time: expiry_time,
        }
    }

    fn is_changing(&self, catalog: &Catalog, fork: &ForkDescriptor) -> bool {
        let has_change = |selector| self.change_counts.contains_key(&selector);
        !self.change_counts.is_empty()
            && (has_change(ForkSelector::All)
                || has_change(ForkSelector::Id(fork.id))
                || fork.branch_id.is_some_and(|branch_id| has_change(ForkSelector::Id(branch_id)))
                || has_change(ForkSelector::Name(fork.name.clone()))
                || self.tree_change_count > 0
                    && catalog
                        .iter_lineage(fork.id)
                        .any(|ancestor| has_change(ForkSelector::Tree(ancestor.descriptor.id))))
    }

    /// Returns false, without a grant, if a change of `fork` is in progress.
    pub fn grant_lease(
        &mut self,
        catalog: &Catalog,
        fork: &ForkDescriptor,
        holder: LeaseHolder,
        now: Instant,
    ) -> bool {
        if self.is_changing(catalog, fork) {
            return false;
        }
        let holders = self.holders.entry(fork.id).or_default();
        holders.retain(|(other, _)| *other != holder);
        holders.push((holder, now + DESCRIPTOR_LEASE.get_grantor_duration()));
        true
    }

    pub fn remove_expired_leases(&mut self, now: Instant) {
        if now < self.next_sweep_time {
            return;
        }
        self.next_sweep_time = now + DESCRIPTOR_LEASE.get_grantor_duration();
        self.holders.retain(|_, holders| {
            holders.retain(|(_, expiry_time)| *expiry_time > now);
            !holders.is_empty()
        });
        self.holders.shrink_to(2 * self.holders.len());
    }

    /// Stops the grants on the forks of `selector` until [`Self::finish_change`]. The leases stay in
    /// the table, since a concurrent change must wait for them too.
    pub fn start_change(&mut self, catalog: &Catalog, selector: ForkSelector) -> ConflictingLeases {
        let (fork_ids, now) = (catalog.list_selected_fork_ids(&selector), Instant::now());
        // After a forced recovery, nodes can hold leases on forks that the catalog has lost.
        let is_inherited = selector == ForkSelector::All
            || fork_ids.iter().any(|&fork_id| fork_id <= self.last_inherited_id);
        self.tree_change_count += u32::from(matches!(selector, ForkSelector::Tree(_)));
        *self.change_counts.entry(selector).or_default() += 1;
        let list_leases = |fork_id| {
            let holders = self.holders.get(&fork_id).into_iter().flatten();
            holders.map(move |&(holder, expiry_time)| DescriptorGrant {
                fork_id,
                holder,
                expiry_time,
            })
        };
        let leases = fork_ids.into_iter().flat_map(list_leases);
        ConflictingLeases {
            granted: leases.filter(|lease| lease.expiry_time > now).collect(),
            inherited_expiry_time: Some(self.inherited_expiry_time)
                .filter(|&expiry_time| is_inherited && expiry_time > now),
        }
    }

    pub fn finish_change(&mut self, selector: &ForkSelector) {
        let change_count = self.change_counts.get_mut(selector).expect("the change was started");
        *change_count -= 1;
        self.tree_change_count -= u32::from(matches!(selector, ForkSelector::Tree(_)));
        if *change_count == 0 {
            self.change_counts.remove(selector);
        }
    }
}
