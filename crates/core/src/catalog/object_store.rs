//! The object store that the cluster uses, and whether this cluster or a copy of it owns the prefix.
//! See `journal/decisions/prefix-ownership.md`.

use std::collections::BTreeMap;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::{Catalog, CatalogError};
use crate::{Feature, NodeId};

/// The owner commits each claim, and then writes it to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixClaim {
    pub generation: u64,
    /// Random.
    pub token: u64,
}

impl PrefixClaim {
    /// Whether the claim in the store can be this one or an earlier one of the same cluster.
    pub fn covers(self, stored: Self) -> bool {
        stored == self || stored.generation < self.generation
    }

    /// The generation of an operator's claim at `time_ms`. Its upper half is that time in seconds,
    /// which renewals keep.
    pub fn get_takeover_generation(previous_generation: u64, time_ms: i64) -> u64 {
        let seconds = (time_ms / 1000).clamp(0, i32::MAX.into()) as u64;
        (seconds << u32::BITS).max(previous_generation + 1)
    }

    /// The upload epoch at the time of the operator's last claim, or 0.
    pub fn get_takeover_epoch(self) -> u32 {
        (self.generation >> u32::BITS) as u32
    }
}

/// The result of `cluster move-store`. Equal URLs cancel a move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoreMove {
    pub source_url: String,
    pub destination_url: String,
    /// The last one at the source. A copy of the prefix with an earlier claim can lack objects.
    pub claim: PrefixClaim,
}

#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct StoreBinding {
    /// Chosen at random when the prefix was first used. It survives a move to another URL.
    pub store_id: u64,
    pub claim: PrefixClaim,
    /// The incarnations of the disks that belong to the owner. A copied disk has another one.
    pub owner_disks: BTreeMap<NodeId, u64>,
    #[tag(70)]
    pub last_move: Option<StoreMove>,
    /// The UID of the restored cluster that has committed the last claim, or 0.
    #[tag(71)]
    pub claimant_uid: u64,
}

#[wire_format]
#[derive(Clone, Debug)]
pub enum StoreCommand {
    /// Every storage node reaches the store. It is refused if the cluster has one already.
    Bind(StoreBinding) = 0,
    /// It is refused unless the generation rises.
    Claim(PrefixClaim) = 1,
    AddOwnerDisk {
        node_id: NodeId,
        incarnation: u64,
    } = 2,
    /// It is refused unless the generation of its claim rises.
    Move(StoreMove) = 70,
}

impl Catalog {
    pub(super) fn apply_store_command(
        &mut self,
        command: StoreCommand,
    ) -> Result<(), CatalogError> {
        let binding = match (self.map.object_store.clone(), command) {
            (None, StoreCommand::Bind(binding)) => binding,
            (Some(binding), StoreCommand::Claim(claim))
                if claim.generation > binding.claim.generation =>
            {
                let is_named =
                    self.map.is_restored() && self.map.supports(Feature::RestoreIsolation);
                let claimant_uid = if is_named { self.map.cluster_uid } else { 0 };
                StoreBinding { claim, claimant_uid, ..binding }
            }
            (Some(binding), StoreCommand::Move(last_move))
                if last_move.claim.generation > binding.claim.generation =>
            {
                StoreBinding { claim: last_move.claim, last_move: Some(last_move), ..binding }
            }
            (Some(mut binding), StoreCommand::AddOwnerDisk { node_id, incarnation }) => {
                binding.owner_disks.insert(node_id, incarnation);
                binding.owner_disks.retain(|&node_id, _| !self.map.topology.is_removed(node_id));
                binding
            }
            _ => return Err(CatalogError::Conflict),
        };
        self.get_map_mut().object_store = Some(binding);
        Ok(())
    }
}
