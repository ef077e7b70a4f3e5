//! Framing, the output queue and response encoding.

use std::future::Future;
use std::io::ErrorKind;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use bytes::{BufMut, Bytes, BytesMut};
use forklog_kafka::protocol::messages::fetch_response::*;
use forklog_kafka::protocol::messages::*;
use forklog_kafka::protocol::protocol::{Decodable, StrBytes};
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, StoredBatch};
use forklog_kafka::wire::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use uuid::Uuid;

/// Polls `future` once and then cancels it.
fn poll_once<T>(future: impl Future<Output = T>) -> Poll<T> {
    pin!(future).poll(&mut Context::from_waker(Waker::noop()))
}

fn run_ready<T>(future: impl Future<Output = T>) -> T {
    let Poll::Ready(output) = poll_once(future) else { panic!("future is pending") };
    output
}

fn drain_output(mut output: OutputBuffer) -> Bytes {
    let mut bytes = Vec::new();
    run_ready(output.write_to(&mut bytes)).unwrap();
    bytes.into()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 128,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn transfers_frames_when_every_pending_call_is_cancelled(
        sizes in vec(prop_oneof![0..10usize, 0..5000usize, 0..200_000usize], 0..12),
        pipe_size in prop_oneof![3..50usize, 50..100_000usize],
        peek_choices in vec(any::<bool>(), 1..8),
    ) {
        let frames: Vec<Bytes> =
            sizes.iter().map(|&size| (size..2 * size).map(|index| (index % 251) as u8).collect()).collect();
        let (mut sender, mut receiver) = tokio::io::duplex(pipe_size);
        let (mut output, mut reader) = (OutputBuffer::default(), FrameReader::new(200_000));
        let (mut unsent, mut received) = (frames.iter(), Vec::new());
        let mut peek_choices = peek_choices.into_iter().cycle();
        while received.len() < frames.len() {
            if let Some(frame) = unsent.next() {
                let mut response = OutputBuffer::default();
                response.put_u32(frame.len() as u32);
                response.push_bytes(frame.clone());
                let expected_size = output.len() + 4 + frame.len();
                output.append(response);
                prop_assert_eq!(output.len(), expected_size);
            }
            prop_assert!(!matches!(poll_once(output.write_to(&mut sender)), Poll::Ready(Err(_))));
            if peek_choices.next() == Some(true) {
                let Poll::Ready(size) = poll_once(reader.peek_frame_size(&mut receiver)) else { continue };
                prop_assert_eq!(size.unwrap(), Some(sizes[received.len()]));
            }
            if let Poll::Ready(frame) = poll_once(reader.read_frame(&mut receiver)) {
                received.push(frame.unwrap().unwrap());
            }
        }
        prop_assert!(received == frames && output.is_empty());
        drop(sender);
        prop_assert_eq!(run_ready(reader.read_frame(&mut receiver)).unwrap(), None);
    }
}

#[test]
fn writes_more_pieces_than_one_vectored_write_holds() {
    let (mut output, mut expected) = (OutputBuffer::default(), Vec::new());
    for index in 0..1000 {
        let piece = vec![index as u8; [3, 3000, 4000][index % 3]];
        expected.extend_from_slice(&piece);
        output.push_bytes(piece.into());
    }
    assert!(drain_output(output) == expected);
}

#[test]
fn buffers_small_frames_from_one_read() {
    let mut stream: &[u8] = b"\0\0\0\x01a\0\0\0\x01b\0\0\0\x02c";
    let mut reader = FrameReader::new(10);
    assert_eq!(run_ready(reader.read_frame(&mut stream)).unwrap().unwrap(), "a");
    assert!(stream.is_empty() && reader.has_buffered_frame());
    assert_eq!(run_ready(reader.read_frame(&mut stream)).unwrap().unwrap(), "b");
    assert!(!reader.has_buffered_frame());
}

#[test]
fn refuses_oversized_and_truncated_frames() {
    let cases: [(&[u8], _); 4] = [
        (b"\0\0\0\x0b", ErrorKind::InvalidData),
        (b"\xff\xff\xff\xff", ErrorKind::InvalidData),
        (b"\0\0", ErrorKind::UnexpectedEof),
        (b"\0\0\0\x02a", ErrorKind::UnexpectedEof),
    ];
    for (mut stream, expected) in cases {
        let error = run_ready(FrameReader::new(10).read_frame(&mut stream)).unwrap_err();
        assert_eq!(error.kind(), expected);
    }
}

#[test]
fn encodes_response_frame_or_nothing() {
    let response = MetadataResponse::default().with_controller_id(BrokerId(3));
    for (version, header_version) in [(1, 0), (12, 1)] {
        let mut output = OutputBuffer::default();
        encode_response(&mut output, 77, version, &response).unwrap();
        assert!(encode_response(&mut output, 78, 99, &response).is_err());
        let bytes = drain_output(output);
        let mut frame = run_ready(FrameReader::new(99).read_frame(&mut &*bytes)).unwrap().unwrap();
        assert_eq!(frame.len() + 4, bytes.len());
        assert_eq!(ResponseHeader::decode(&mut frame, header_version).unwrap().correlation_id, 77);
        assert_eq!(MetadataResponse::decode(&mut frame, version).unwrap(), response);
    }
}

fn build_partition(topic: u8, partition: i32, value_sizes: &[usize]) -> FetchedPartition {
    let build_batch = |(base_offset, &size)| {
        let mut builder = BatchBuilder::new();
        builder.append_record(1, None, Some(&vec![topic; size]), &[]);
        let bytes = builder.finish(Compression::None, ProducerStamp::NONE);
        StoredBatch { base_offset, leader_epoch: 4, bytes }
    };
    FetchedPartition {
        preferred_replica: None,
        topic_name: StrBytes::from_string(format!("topic-{topic}")).into(),
        topic_id: Uuid::from_bytes([topic; 16]),
        partition,
        error_code: if value_sizes.is_empty() { 6 } else { 0 },
        high_watermark: 200,
        unstable_offset: (partition % 2 == 1).then_some(150),
        log_start_offset: 10,
        current_leader: value_sizes.is_empty().then_some((2, 5)),
        batches: (100..).zip(value_sizes).map(build_batch).collect(),
    }
}

fn convert_topic(partitions: &[FetchedPartition], version: i16) -> FetchableTopicResponse {
    let convert_partition = |partition: &FetchedPartition| {
        let mut records = BytesMut::new();
        partition.batches.iter().for_each(|batch| batch.encode(&mut records));
        let (node_id, epoch) =
            partition.current_leader.filter(|_| version >= 12).unwrap_or((-1, -1));
        let leader = LeaderIdAndEpoch::default().with_leader_id(node_id.into());
        PartitionData::default()
            .with_partition_index(partition.partition)
            .with_error_code(partition.error_code)
            .with_high_watermark(partition.high_watermark)
            .with_last_stable_offset(if partition.partition % 2 == 1 { 150 } else { 200 })
            .with_log_start_offset(partition.log_start_offset)
            .with_current_leader(leader.with_leader_epoch(epoch))
            .with_records(Some(records.freeze()))
    };
    FetchableTopicResponse::default()
        .with_topic(partitions[0].topic_name.clone())
        .with_topic_id(partitions[0].topic_id)
        .with_partitions(partitions.iter().map(convert_partition).collect())
}

#[test]
fn fetch_encoding_equals_reference_in_every_version() {
    let topics = [
        vec![build_partition(1, 0, &[10, 50_000, 3000, 1]), build_partition(1, 7, &[])],
        (0..200).map(|index| build_partition(2, index, &[index as usize])).collect(),
        vec![build_partition(1, 3, &[5000])],
    ];
    let endpoint = NodeEndpoint::default().with_node_id(2.into()).with_host("host".into());
    let endpoints = [endpoint.clone().with_port(9092), endpoint.with_rack(Some("rack".into()))];
    for version in 4..=16 {
        // Both queues hold earlier frames during the second iteration.
        let (mut actual, mut expected) = (OutputBuffer::default(), OutputBuffer::default());
        for (topics, endpoints) in [(&topics[..], &endpoints[..]), (&[], &[])] {
            encode_fetch_response(&mut actual, 77, version, 70, 9, &topics.concat(), endpoints);
            let response = FetchResponse::default()
                .with_error_code(70)
                .with_session_id(if version >= 7 { 9 } else { 0 })
                .with_responses(topics.iter().map(|topic| convert_topic(topic, version)).collect())
                .with_node_endpoints(if version >= 16 { endpoints.to_vec() } else { Vec::new() });
            encode_response(&mut expected, 77, version, &response).unwrap();
        }
        assert!(actual.get_tail_mut().len() + 58_000 < actual.len(), "large batches were copied");
        assert!(drain_output(actual) == drain_output(expected), "version {version}");
    }
}

#[test]
fn response_of_two_gibibytes_is_an_error() {
    let message = Some(StrBytes::from_string("x".repeat(1 << 20)));
    let result =
        describe_configs_response::DescribeConfigsResult::default().with_error_message(message);
    let response = DescribeConfigsResponse::default().with_results(vec![result; 2048]);
    let mut output = OutputBuffer::default();
    assert!(matches!(encode_response(&mut output, 1, 4, &response), Err(WireError::Encode(_))));
    assert!(output.is_empty());
}
