//! Framing does not depend on how the bytes arrive, and the frames between nodes do not panic.

#![no_main]

use bytes::Bytes;
use forklog_api::LinkRequest;
use forklog_core::branch_point::EncodedOffsets;
use forklog_core::catalog::CatalogCommand;
use forklog_core::shard::ShardCommand;
use forklog_core::{decode, encode};
use forklog_kafka::wire::FrameReader;
use futures::executor::block_on;
use tokio::io::AsyncReadExt;

const MAX_FRAME_SIZE: usize = 1 << 30;

fn read_frames(head: &[u8], rest: &[u8]) -> Vec<Bytes> {
    let (mut reader, mut stream) = (FrameReader::new(MAX_FRAME_SIZE), head.chain(rest));
    std::iter::from_fn(|| block_on(reader.read_frame(&mut stream)).ok()?).collect()
}

libfuzzer_sys::fuzz_target!(|input: (usize, &[u8])| {
    let (split_index, bytes) = input;
    let (head, rest) = bytes.split_at(split_index % (bytes.len() + 1));
    assert_eq!(read_frames(head, rest), read_frames(bytes, &[]));
    forklog_replication::fuzzing::decode_peer_frame(Bytes::copy_from_slice(bytes));
    let _ = (decode::<CatalogCommand>(bytes), decode::<LinkRequest>(bytes));
    if let Ok(offsets) = decode::<EncodedOffsets>(bytes).and_then(|encoded| encoded.decode()) {
        assert_eq!(offsets.encode().decode().unwrap(), offsets);
    }
    if let Ok(command) = decode::<ShardCommand>(bytes) {
        let encoded = encode(&command);
        assert_eq!(encode(&decode::<ShardCommand>(&encoded).unwrap()), encoded);
    }
});
