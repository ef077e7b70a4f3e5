//! The state machine of the controller's Raft group.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use forklog_cluster::protocol::Committed;
use forklog_core::catalog::{Catalog, CatalogCommand};
use forklog_core::fork::PrefixTable;
use forklog_core::{LazyChanges, decode};
use forklog_replication::{GroupId, StateMachine};

use crate::lease_table::LeaseTable;

pub const CONTROLLER_GROUP_ID: GroupId = 0;

pub struct CatalogMachine {
    pub(crate) catalog: Catalog,
    /// Of the last term in which this replica led.
    leases: Option<LeaseTable>,
}

impl CatalogMachine {
    /// Only for the established leader of `term`.
    pub(crate) fn get_leader_state(&mut self, term: u64) -> (&Catalog, &mut LeaseTable) {
        self.leases.take_if(|table| table.term != term);
        (&self.catalog, self.leases.get_or_insert_with(|| LeaseTable::new(term, &self.catalog)))
    }
}

fn list_starts(prefixes: &PrefixTable) -> Vec<(u32, i64)> {
    let mut starts = Vec::new();
    prefixes.visit_rows(|partition, prefix| starts.push((partition, prefix.start)));
    starts
}

impl StateMachine for CatalogMachine {
    type Output = Committed;
    type Files = ();

    fn restore(_group_id: GroupId, entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        Catalog::restore(entries).map(|catalog| Self { catalog, leases: None })
    }

    fn apply(&mut self, index: u64, _term: u64, command: &Bytes) -> Committed {
        let command: CatalogCommand = decode(command).expect("a committed entry is a command");
        let proposals = command.list_new_forks().to_vec();
        let result = self.catalog.apply(index, command);
        let has_proposed_starts = proposals.iter().all(|proposal| {
            self.catalog.get_fork(&proposal.name).is_some_and(|fork| {
                fork.descriptor.created_at_ms == proposal.created_at_ms
                    && list_starts(&fork.descriptor.prefixes) == list_starts(&proposal.prefixes)
            })
        });
        Committed {
            result,
            map_version: self.catalog.get_map().version,
            catalog_index: self.catalog.get_index(),
            has_proposed_starts,
            has_superseded_requests: self.catalog.has_superseded_requests(),
        }
    }

    fn encode_all_entries(&mut self) -> LazyChanges {
        Box::new(self.catalog.encode_all_entries().into_iter())
    }

    fn take_checkpoint(&mut self, _index: u64) -> (LazyChanges, ()) {
        (Box::new(self.catalog.take_checkpoint().into_iter()), ())
    }
}
