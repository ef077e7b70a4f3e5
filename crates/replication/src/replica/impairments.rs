//! Faults with which a replica still can lead, but should not while another one is healthy.
//!
//! Followers report theirs in each heartbeat response. A leader hands over only to a less impaired
//! follower, so a fault that all replicas share leaves the group its reads and deletions.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::{Context, Replica};
use crate::{NodeId, StateMachine};

/// Election timeouts for which an impairment must last before the leader hands over.
const HANDOVER_DELAY: u32 = 2;
/// Replaces [`HANDOVER_DELAY`] for a cut link, since a follower soon makes up for a shorter cut.
const CUT_LINK_HANDOVER_DELAY: Duration = Duration::from_secs(10);
/// The bit of a replica with a cut link to another member, which it could send no entries.
const CUT_LINK_MASK: u64 = 1;
/// The bit that a heartbeat response adds while the node's [`super::DiskCredit`] is exhausted.
pub(super) const NO_CREDIT_MASK: u64 = 16;
/// A follower without space learns of deletions only from the leader's checkpoints.
const DELETION_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Impairment {
    /// This node's requests to the object store fail, or only its deletions.
    ObjectStore,
    /// It causes no handover, but the node replaces no leader whose disk is full.
    LowSpace,
    FullDisk,
    /// The replica cannot make its checkpoints durable.
    WriteFailure,
}

impl Impairment {
    /// Its bit in a heartbeat response. A higher mask is the worse one.
    const fn get_mask(self) -> u64 {
        match self {
            Self::ObjectStore => 2,
            Self::LowSpace | Self::FullDisk => 4,
            Self::WriteFailure => 8,
        }
    }
}

/// When each current impairment began.
#[derive(Default)]
pub(crate) struct Impairments(BTreeMap<Impairment, Instant>);

impl Impairments {
    pub fn update(&mut self, impairment: Impairment, is_present: bool) {
        if is_present {
            self.0.entry(impairment).or_insert_with(Instant::now);
        } else {
            self.0.remove(&impairment);
        }
    }
}

/// Since when each live peer has been reachable only through a relay, which carries no Raft messages.
#[derive(Default)]
pub(crate) struct CutLinks(BTreeMap<NodeId, Instant>);

impl CutLinks {
    pub fn set_peers(&mut self, peers: &[NodeId]) {
        self.0.retain(|peer, _| peers.contains(peer));
        for &peer in peers {
            self.0.entry(peer).or_insert_with(Instant::now);
        }
    }
}

impl<M: StateMachine> Replica<M> {
    /// Returns [`CUT_LINK_MASK`] if the link to another member has been cut for `min_duration`.
    fn get_cut_link_mask(&self, context: &Context, min_duration: Duration) -> u64 {
        let has_cut_link = context.cut_links.0.iter().any(|(&peer, &time)| {
            context.now >= time + min_duration && self.membership.get_latest().is_member(peer)
        });
        if has_cut_link { CUT_LINK_MASK } else { 0 }
    }

    pub(crate) fn set_write_failure(&mut self, is_failing: bool) {
        self.impairments.update(Impairment::WriteFailure, is_failing);
    }

    /// The leader then takes checkpoints, which show this replica when its group has become smaller.
    pub(crate) fn set_snapshot_too_large(&mut self, is_too_large: bool) {
        self.impairments.update(Impairment::LowSpace, is_too_large);
    }

    /// Whether this replica's entries cannot leave memory.
    pub(crate) fn is_flush_blocked(&self) -> bool {
        self.is_checkpoint_damaged || self.impairments.0.contains_key(&Impairment::WriteFailure)
    }

    pub(super) fn get_impairment_mask(&self, context: &Context) -> u64 {
        let is_wal_full =
            context.is_disk_stalled && context.impairments.0.contains_key(&Impairment::FullDisk);
        let write_failure =
            (is_wal_full || self.is_flush_blocked()).then_some(&Impairment::WriteFailure);
        let impairments =
            context.impairments.0.keys().chain(self.impairments.0.keys()).chain(write_failure);
        let cut_link_mask = self.get_cut_link_mask(context, Duration::ZERO);
        impairments.fold(cut_link_mask, |mask, impairment| mask | impairment.get_mask())
    }

    /// Whether the follower `node_id` is no more impaired than this leader.
    pub(super) fn is_follower_as_healthy(&self, context: &Context, node_id: NodeId) -> bool {
        self.get_follower_mask(node_id) & !NO_CREDIT_MASK <= self.get_impairment_mask(context)
    }

    fn get_follower_mask(&self, node_id: NodeId) -> u64 {
        let follower = self.leadership.as_ref().and_then(|l| l.followers.get(&node_id));
        follower.map_or(0, |follower| follower.impairment_mask)
    }

    /// Returns a follower that lacks one of this leader's lasting impairments, and has no worse one.
    pub(super) fn find_healthier_follower(&self, context: &Context) -> Option<NodeId> {
        let delay = self.options.election_timeout * HANDOVER_DELAY;
        let cut_link_mask = self.get_cut_link_mask(context, CUT_LINK_HANDOVER_DELAY);
        let lasting_mask = (context.impairments.0.iter().chain(&self.impairments.0))
            .filter(|(kind, time)| **kind != Impairment::LowSpace && context.now >= **time + delay)
            .fold(cut_link_mask, |mask, (impairment, _)| mask | impairment.get_mask());
        let is_healthier = |&node_id: &NodeId| {
            lasting_mask & !self.get_follower_mask(node_id) != 0
                && self.is_follower_as_healthy(context, node_id)
        };
        self.find_successor(context, self.membership.iter_candidates().filter(is_healthier), delay)
    }

    /// Whether the follower `node_id` gets no entries, because it cannot store them and the other
    /// voters commit without it. They would fill the memory or the disk that its other replicas need.
    /// A leader with little space refuses appends for a full follower instead, and sends it the rest.
    pub(super) fn is_follower_suspended(&self, context: &Context, node_id: NodeId) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let has_space = !context.impairments.0.contains_key(&Impairment::LowSpace);
        let mask = Impairment::WriteFailure.get_mask() | if has_space { NO_CREDIT_MASK } else { 0 };
        let can_write = |id| self.get_follower_mask(id) & mask == 0;
        let is_in_sync =
            |id| leadership.followers.get(&id).is_none_or(|f| f.in_sync_since.is_some());
        !can_write(node_id)
            && self.membership.get_latest().has_quorum(|id| can_write(id) && is_in_sync(id))
    }

    pub(super) fn propose_checkpoint_for_full_follower(&mut self, context: &Context) {
        let mut followers = self.leadership.iter().flat_map(|l| l.followers.values());
        let full_mask = Impairment::FullDisk.get_mask();
        if followers.any(|f| f.impairment_mask & full_mask != 0 && f.in_sync_since.is_none()) {
            self.propose_checkpoint_if_older(context, DELETION_CHECKPOINT_INTERVAL);
        }
    }
}
