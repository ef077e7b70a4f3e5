//! Tells from the nodes' use reports when a process has ended without reporting its last uses of forks.

use std::collections::BTreeMap;

use forklog_cluster::protocol::LeaseHolder;
use forklog_core::NodeId;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::machine::CONTROLLER_GROUP_ID;
use crate::replica::CatalogReplica;

struct NodeProcess {
    /// `None` until the node reports to this leader.
    process_id: Option<u64>,
    has_stopped_cleanly: bool,
}

/// What the leader of one term knows. A node without an entry has joined in that term.
#[derive(Default)]
pub(crate) struct ProcessTable(Mutex<(u64, BTreeMap<NodeId, NodeProcess>)>);

impl ProcessTable {
    fn lock_entries(
        &self,
        replica: &CatalogReplica,
    ) -> MappedMutexGuard<'_, BTreeMap<NodeId, NodeProcess>> {
        let statuses = replica.host.get_status();
        let term = statuses.get(&CONTROLLER_GROUP_ID).map_or(0, |status| status.term);
        let mut table = self.0.lock();
        if table.0 != term {
            let map = replica.cluster.map.load();
            let storage_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
            let node_ids = storage_ids.chain(map.replay.iter_members().map(|(node_id, _)| node_id));
            let create_entry =
                |node_id| (node_id, NodeProcess { process_id: None, has_stopped_cleanly: false });
            *table = (term, node_ids.map(create_entry).collect());
        }
        MutexGuard::map(table, |(_, entries)| entries)
    }

    /// Whether `holder`, if it has just started, follows a process that can have lost uses.
    pub fn follows_unclean_stop(&self, replica: &CatalogReplica, holder: LeaseHolder) -> bool {
        self.lock_entries(replica).get(&holder.node_id).is_some_and(|previous| {
            previous.process_id != Some(holder.process_id) && !previous.has_stopped_cleanly
        })
    }

    /// Call it once a report of `holder` is accepted.
    pub fn record_process(&self, replica: &CatalogReplica, holder: LeaseHolder) {
        let (mut entries, process_id) = (self.lock_entries(replica), Some(holder.process_id));
        if entries.get(&holder.node_id).is_none_or(|known| known.process_id != process_id) {
            entries.insert(holder.node_id, NodeProcess { process_id, has_stopped_cleanly: false });
        }
    }

    pub fn record_clean_stop(&self, replica: &CatalogReplica, node_id: NodeId) {
        if let Some(process) = self.lock_entries(replica).get_mut(&node_id) {
            process.has_stopped_cleanly = true;
        }
    }
}
