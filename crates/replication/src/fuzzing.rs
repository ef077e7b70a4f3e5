//! The private parsers, for the fuzz targets.

use bytes::Bytes;

use crate::transport::{Hello, RaftFrame, decode_frame};
use crate::wal_record::WalContents;

/// Decodes `frame` as each kind of frame between nodes.
pub fn decode_peer_frame(frame: Bytes) {
    let _ = RaftFrame::decode(&frame);
    let _ = decode_frame::<Hello>(Some(frame.clone()));
    let _ = decode_frame::<Result<(u32, ()), String>>(Some(frame.clone()));
    let _ = decode_frame::<u64>(Some(frame));
}

/// Replays `records` up to the first that is refused.
pub fn replay_wal_records(records: &[&[u8]]) {
    let mut contents = WalContents::default();
    let _ = (1..)
        .zip(records)
        .try_for_each(|(sequence, record)| contents.replay_record(sequence, record));
}
