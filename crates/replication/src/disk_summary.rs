//! Reads how far a stopped host's disk has got, and how far it has seen its peers' get.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use forklog_env::Environment;
use forklog_storage::Wal;
use serde::{Deserialize, Serialize};

use crate::identity::{BootHistory, DiskPosition};
use crate::wal_record::{decode_peer_positions, update_intact_groups};
use crate::{GroupId, NodeId};

#[derive(PartialEq, Serialize, Deserialize)]
pub struct DiskSummary {
    pub last_wall_time_ms: i64,
    history: BootHistory,
    last_sequence: u64,
    peer_positions: BTreeMap<NodeId, DiskPosition>,
}

impl DiskSummary {
    /// `directory` is that of [`HostOptions`](crate::HostOptions). No file changes. Also returns the
    /// groups of which the disk has a replica that recovers from no loss of data.
    pub async fn read(
        environment: &Environment,
        directory: &Path,
    ) -> io::Result<(Self, BTreeSet<GroupId>)> {
        let history = BootHistory::read(environment, directory).await?.ok_or_else(|| {
            let message = format!("{} has no intact identity file", directory.display());
            io::Error::new(io::ErrorKind::NotFound, message)
        })?;
        let (mut last_record, mut intact_ids) = (None, BTreeSet::new());
        let last_sequence = Wal::read_records(environment, &directory.join("wal"), |_, record| {
            last_record = decode_peer_positions(&record).or(last_record.take());
            update_intact_groups(&mut intact_ids, &record);
        })
        .await?;
        if history.is_ahead_of(last_sequence) {
            let directory = directory.display();
            let message = format!("the WAL in {directory} is shorter than at an earlier start");
            return Err(io::Error::other(message));
        }
        let (peer_positions, last_wall_time_ms) = last_record.unwrap_or_default();
        Ok((Self { last_wall_time_ms, history, last_sequence, peer_positions }, intact_ids))
    }

    /// Whether this disk has heard from a later state of the node `peer` than `peer_disk`.
    pub fn has_seen_past(&self, peer: NodeId, peer_disk: &Self) -> bool {
        self.peer_positions.get(&peer).is_some_and(|&position| {
            !peer_disk.history.includes_before(position, peer_disk.last_sequence)
        })
    }
}
