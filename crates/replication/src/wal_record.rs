//! What a host stores in its WAL, and how replay rebuilds each group's log from it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use bytes::Bytes;
use forklog_core::membership::Configuration;
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use crate::identity::DiskPosition;
use crate::replica::blobs::{BlobReference, EntryBlob, LiveBlobs, extract_blobs};
use crate::replica::log::{EntryHeader, LogPosition, ReplicaLog};
use crate::{GroupId, NodeId};

/// The `trusted_incarnation` of a replica that is new, or recovers from a loss of data.
pub(crate) const LOST_INCARNATION: u64 = 0;
/// The `trusted_incarnation` of any other recovering replica. Every disk has a higher incarnation.
pub(crate) const SUSPECT_INCARNATION: u64 = 1;

/// The state of a replica other than its entries. Each of its records repeats it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DurableState {
    /// The latest one that this replica knows to be committed.
    pub configuration: Configuration,
    pub term: u64,
    pub vote: NodeId,
    /// The highest index that this replica has ever known to be committed.
    pub commit_index: u64,
    /// The replica may vote only while this equals the disk's incarnation.
    pub trusted_incarnation: u64,
}

#[derive(Serialize, Deserialize)]
enum RecordHeader {
    /// Replaces all of the group's entries after `previous`. Their data follows the header.
    Group {
        group_id: GroupId,
        state: DurableState,
        previous: LogPosition,
        entries: Vec<EntryHeader>,
    },
    /// Precedes a `Group` header whose entries omit these blobs.
    Blobs { group_id: GroupId, references: Vec<BlobReference> },
    /// Written every second.
    PeerPositions { positions: BTreeMap<NodeId, DiskPosition>, wall_time_ms: i64 },
    /// The replica was deleted, which voids its earlier records.
    Removal { group_id: GroupId },
}

fn encode_header(header: &RecordHeader) -> Bytes {
    postcard::to_stdvec(header).expect("a record header is serializable").into()
}

pub(crate) fn encode_group_record<'a>(
    group_id: GroupId,
    state: DurableState,
    previous: LogPosition,
    entries: impl Iterator<Item = &'a Entry> + Clone,
) -> Vec<Bytes> {
    let headers = entries.clone().map(EntryHeader::from_entry).collect();
    let header =
        encode_header(&RecordHeader::Group { group_id, state, previous, entries: headers });
    std::iter::once(header).chain(entries.map(|entry| entry.data.clone())).collect()
}

/// Like [`encode_group_record`], once `blobs` are durable.
pub(crate) async fn encode_blob_record(
    group_id: GroupId,
    state: DurableState,
    previous: LogPosition,
    mut entries: Vec<Entry>,
    blobs: Vec<EntryBlob>,
) -> Vec<Bytes> {
    let references = extract_blobs(&mut entries, &blobs).await;
    let mut parts = vec![encode_header(&RecordHeader::Blobs { group_id, references })];
    parts.extend(encode_group_record(group_id, state, previous, entries.iter()));
    parts
}

pub(crate) fn encode_peer_positions(
    peer_positions: &BTreeMap<NodeId, DiskPosition>,
    wall_time_ms: i64,
) -> Vec<Bytes> {
    vec![encode_header(&RecordHeader::PeerPositions {
        positions: peer_positions.clone(),
        wall_time_ms,
    })]
}

/// Returns the arguments of [`encode_peer_positions`], or `None` for another kind of record.
pub(crate) fn decode_peer_positions(
    record: &[u8],
) -> Option<(BTreeMap<NodeId, DiskPosition>, i64)> {
    match postcard::from_bytes(record).ok()? {
        RecordHeader::PeerPositions { positions, wall_time_ms } => Some((positions, wall_time_ms)),
        _ => None,
    }
}

/// Keeps in `group_ids` the replicas that exist after `record`, and recover from no loss of data.
pub(crate) fn update_intact_groups(group_ids: &mut BTreeSet<GroupId>, record: &[u8]) {
    match postcard::take_from_bytes(record) {
        Ok((RecordHeader::Blobs { .. }, data)) => update_intact_groups(group_ids, data),
        Ok((RecordHeader::Group { group_id, state, .. }, _))
            if state.trusted_incarnation != LOST_INCARNATION =>
        {
            group_ids.insert(group_id);
        }
        Ok((RecordHeader::Group { group_id, .. } | RecordHeader::Removal { group_id }, _)) => {
            group_ids.remove(&group_id);
        }
        Ok((RecordHeader::PeerPositions { .. }, _)) | Err(_) => {}
    }
}

pub(crate) fn encode_removal_record(group_id: GroupId) -> Vec<Bytes> {
    vec![encode_header(&RecordHeader::Removal { group_id })]
}

/// The WAL records that a replica still needs: (last entry index, WAL sequence), oldest first.
pub(crate) type LiveRecords = VecDeque<(u64, u64)>;

#[derive(Default)]
pub(crate) struct StoredGroup {
    pub state: DurableState,
    pub log: ReplicaLog,
    pub live_records: LiveRecords,
    /// What the entries of `log` omit, in order. Only those after the checkpoint may still exist.
    pub blob_references: Vec<BlobReference>,
    pub live_blobs: LiveBlobs,
}

#[derive(Default)]
pub(crate) struct WalContents {
    pub groups: BTreeMap<GroupId, StoredGroup>,
    pub peer_positions: BTreeMap<NodeId, DiskPosition>,
    pub peer_positions_sequence: Option<u64>,
    pub last_wall_time_ms: i64,
}

impl WalContents {
    pub fn replay_record(&mut self, sequence: u64, record: &[u8]) -> io::Result<()> {
        let (header, mut data) = postcard::take_from_bytes(record).map_err(io::Error::other)?;
        match header {
            RecordHeader::PeerPositions { positions, wall_time_ms } => {
                (self.peer_positions, self.last_wall_time_ms) = (positions, wall_time_ms);
                self.peer_positions_sequence = Some(sequence);
            }
            RecordHeader::Removal { group_id } => drop(self.groups.remove(&group_id)),
            RecordHeader::Blobs { group_id, references } => {
                self.replay_record(sequence, data)?;
                self.groups.entry(group_id).or_default().blob_references.extend(references);
            }
            RecordHeader::Group { group_id, state, previous, entries } => {
                let entries = EntryHeader::decode_entries(entries, previous.index, &mut data)?;
                let group = self.groups.entry(group_id).or_default();
                group.state = state;
                if !group.log.contains(previous) {
                    // Earlier records were released, or a snapshot replaced the log.
                    group.log = ReplicaLog::new_after(previous);
                    group.blob_references.clear();
                }
                while group.blob_references.pop_if(|r| r.entry_index > previous.index).is_some() {}
                group.log.replace_after(previous.index, entries);
                group.live_records.push_back((group.log.get_last().index, sequence));
            }
        }
        Ok(())
    }
}
