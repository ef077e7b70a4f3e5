//! Manifests and chunk headers do not panic, whatever they hold under valid checksums, and an
//! accepted one survives a round trip.

#![no_main]

use forklog_core::LogId;
use forklog_core::shard::Chunk;
use forklog_storage::{ChunkHeader, ObjectFormat, encode_object_envelopes};

type Header = ChunkHeader<(LogId, Chunk)>;
type Manifest = (LogId, Vec<Chunk>);

libfuzzer_sys::fuzz_target!(|payload: &[u8]| {
    let [manifest_bytes, header_bytes] = encode_object_envelopes(payload);
    if let Ok(manifest) = ObjectFormat::Manifest.decode_value::<Manifest>(&manifest_bytes) {
        let encoded = ObjectFormat::Manifest.encode_value(&manifest);
        assert_eq!(ObjectFormat::Manifest.decode_value::<Manifest>(&encoded).unwrap(), manifest);
    }
    if let Ok(header) = Header::decode(&header_bytes) {
        let _ = forklog_objects::check_index(&header.label.1, &header.index);
        let encoded =
            Header::encode(&header.label, &header.index, &header.summaries, &header.stored_lengths);
        let decoded = Header::decode(&encoded).unwrap();
        assert_eq!(
            Header::encode(
                &decoded.label,
                &decoded.index,
                &decoded.summaries,
                &decoded.stored_lengths
            ),
            encoded
        );
        if let Some(block) = header.index.blocks.first() {
            let _ = block.restore_block(header_bytes.slice(header_bytes.len() / 2..));
        }
    }
});
