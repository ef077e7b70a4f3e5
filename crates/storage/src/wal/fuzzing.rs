//! The parsers of WAL files, for the fuzz target.

use bytes::Bytes;

use super::fragment::RecordAssembler;
use super::manifest::Manifest;
use crate::commit::{DecodedCommit, SECTOR_SIZE, compute_sector_checksum, decode_commit};

/// Replays a file of `sectors`. Each is padded, and gets a valid checksum if its flag is set.
pub fn decode_wal_file(sectors: &[(bool, &[u8])], first_sequence: u64) {
    let mut file = Vec::new();
    for (index, (is_valid, content)) in sectors.iter().enumerate() {
        let mut sector = [0; SECTOR_SIZE];
        let length = content.len().min(SECTOR_SIZE - 4);
        sector[4..][..length].copy_from_slice(&content[..length]);
        if *is_valid {
            let checksum = compute_sector_checksum(&sector, index);
            sector[..4].copy_from_slice(&checksum.to_le_bytes());
        }
        file.extend(sector);
        let _ = postcard::from_bytes::<Manifest>(content);
        let _ = RecordAssembler::new(first_sequence, |_, _| ())
            .add_commit(Bytes::copy_from_slice(content));
    }
    let (mut assembler, mut position) = (RecordAssembler::new(first_sequence, |_, _| ()), 0);
    while let DecodedCommit::Complete { payload, end_position } = decode_commit(&file, position, 0)
    {
        assert!(position < end_position && end_position <= file.len());
        position = end_position;
        if assembler.add_commit(payload).is_err() {
            break;
        }
    }
}
