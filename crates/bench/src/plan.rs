//! What all processes of a run agree on.

use serde::{Deserialize, Serialize};

use crate::history::HistoryLayout;
use crate::record::RecordFormat;
use crate::workload::{RecordContent, Workload};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub workload: Workload,
    pub bootstrap_servers: String,
    /// The replay nodes, or `bootstrap_servers` if there is none.
    pub agent_bootstrap_servers: String,
    /// Of the same nodes as `agent_bootstrap_servers`.
    pub http_addresses: Vec<String>,
    /// The prefix of every fork name and group ID.
    pub run_name: String,
    /// The production topic.
    pub topic: String,
    /// Epoch milliseconds after the last preloaded record.
    pub history_end_timestamp: i64,
    /// Without forks, agents read the production topic and write nothing.
    pub supports_forks: bool,
    /// Whether the cluster outlasts the run, so that the run must delete what it created.
    pub needs_cleanup: bool,
}

impl Plan {
    pub fn get_record_format(&self) -> RecordFormat {
        match self.workload.record_content {
            RecordContent::Text => RecordFormat::Text { fixed_size: self.workload.record_bytes },
            RecordContent::Shipment => RecordFormat::Shipment,
        }
    }

    pub fn get_history_layout(&self) -> HistoryLayout {
        let mean_record_size = self.get_record_format().get_mean_size();
        HistoryLayout::new(&self.workload, mean_record_size, self.history_end_timestamp)
    }
}

/// One of `count` equal parts of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub const ALL: Self = Self { index: 0, count: 1 };

    /// Returns this share's items among `0..item_count`.
    pub fn select_items(self, item_count: u32) -> impl Iterator<Item = u32> + Clone {
        (self.index..item_count).step_by(self.count as usize)
    }

    /// Divides this share. Machines need not agree on `part_count`.
    pub fn split(self, part_count: u32) -> impl Iterator<Item = Self> {
        let count = self.count * part_count;
        (0..part_count).map(move |part| Self { index: self.index + part * self.count, count })
    }
}

/// One machine's parts of the load. `None` is a role that it does not run.
#[derive(Clone, Copy, Debug)]
pub struct MachineShares {
    /// Among all machines. Each writes this part of the history.
    pub machine: Share,
    pub production: Option<Share>,
    pub agents: Option<Share>,
}

impl MachineShares {
    /// The last `agent_machine_count` machines run the agents. With 0, every machine runs both roles.
    pub fn new(machine: Share, agent_machine_count: u32) -> Self {
        if agent_machine_count == 0 {
            return Self { machine, production: Some(machine), agents: Some(machine) };
        }
        let production_count = machine.count - agent_machine_count;
        let agent_index = machine.index.checked_sub(production_count);
        Self {
            machine,
            production: agent_index
                .is_none()
                .then_some(Share { count: production_count, ..machine }),
            agents: agent_index.map(|index| Share { index, count: agent_machine_count }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agent_machines_run_all_agents_and_no_production() {
        let list_items =
            |share: Option<Share>| share.map(|share| Vec::from_iter(share.select_items(4)));
        let shares = Share::ALL.split(5).map(|machine| MachineShares::new(machine, 2));
        let items: Vec<_> = shares
            .map(|shares| (list_items(shares.production), list_items(shares.agents)))
            .collect();
        let expected = [
            (Some(vec![0, 3]), None),
            (Some(vec![1]), None),
            (Some(vec![2]), None),
            (None, Some(vec![0, 2])),
            (None, Some(vec![1, 3])),
        ];
        assert_eq!(items, expected);
    }

    #[test]
    fn unequal_splits_cover_each_item_once() {
        let machines = Share::ALL.split(3).zip([1, 4, 2]);
        let processes = machines.flat_map(|(machine, part_count)| machine.split(part_count));
        let mut items: Vec<_> = processes.flat_map(|share| share.select_items(100)).collect();
        items.sort();
        assert_eq!(items, (0..100).collect::<Vec<_>>());
    }
}
