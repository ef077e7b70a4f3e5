//! Request decoding and its memory bound.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use bytes::{BufMut, Bytes, BytesMut};
use forklog_kafka::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_kafka::protocol::messages::*;
use forklog_kafka::protocol::protocol::{Decodable, Encodable, StrBytes};
use forklog_kafka::wire::{MAX_REQUEST_ELEMENTS, WireError, decode_request, decode_request_header};

const MAX_ALLOCATED_SIZE: usize = 20_000_000;

thread_local! {
    static ALLOCATED_SIZE: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

// SAFETY: both methods forward to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_SIZE.set(ALLOCATED_SIZE.get() + layout.size());
        // SAFETY: the caller's guarantees are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's guarantees are the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn encode_message(message: &impl Encodable, version: i16) -> Bytes {
    let mut output = BytesMut::new();
    message.encode(&mut output, version).unwrap();
    output.freeze()
}

fn decode_within_bound<T: Decodable>(mut body: Bytes, version: i16) -> Result<T, WireError> {
    ALLOCATED_SIZE.set(0);
    let result = decode_request(&mut body, version);
    assert!(ALLOCATED_SIZE.get() < MAX_ALLOCATED_SIZE, "allocated {}", ALLOCATED_SIZE.get());
    result
}

fn build_fetch(topic_count: usize, partition: FetchPartition, count: usize) -> FetchRequest {
    let topic = FetchTopic::default().with_partitions(vec![partition; count]);
    FetchRequest::default().with_topics(vec![topic; topic_count])
}

#[test]
fn limits_total_elements_exactly() {
    for version in [4, 12, 16] {
        let mut request = build_fetch(10, FetchPartition::default(), MAX_REQUEST_ELEMENTS / 10 - 1);
        let decoded =
            decode_within_bound::<FetchRequest>(encode_message(&request, version), version);
        assert!(decoded.as_ref() == Ok(&request), "version {version}");

        request.topics[9].partitions.push(FetchPartition::default());
        let decoded =
            decode_within_bound::<FetchRequest>(encode_message(&request, version), version);
        assert_eq!(decoded.err(), Some(WireError::TooManyElements));
    }
}

#[test]
fn refuses_array_length_before_allocating() {
    let mut body = BytesMut::new();
    body.put_i32(1 << 20);
    body.put_bytes(0, 1 << 20);
    let result = decode_within_bound::<MetadataRequest>(body.freeze(), 1);
    assert_eq!(result.err(), Some(WireError::TooManyElements));
    assert!(ALLOCATED_SIZE.get() < 1 << 20, "allocated {}", ALLOCATED_SIZE.get());
}

#[test]
fn bounds_unknown_tagged_fields() {
    let partition = FetchPartition::default().with_unknown_tagged_field(9, Bytes::new());
    let decode = |count| {
        let body = encode_message(&build_fetch(1, partition.clone(), count), 12);
        decode_within_bound::<FetchRequest>(body, 12).err()
    };
    assert_eq!(decode(MAX_REQUEST_ELEMENTS / 5 - 1), None);
    assert_eq!(decode(MAX_REQUEST_ELEMENTS - 1), Some(WireError::TooManyElements));
}

#[test]
fn refuses_every_prefix_of_a_request() {
    let body = encode_message(&build_fetch(2, FetchPartition::default(), 2), 16);
    for size in 0..body.len() {
        let result = decode_request::<FetchRequest>(&mut body.slice(..size), 16);
        assert!(matches!(result, Err(WireError::Malformed(_))), "size {size}: {result:?}");
    }
}

#[test]
fn decodes_headers_of_known_and_unknown_requests() {
    for (api_key, version, header_version) in [(3, 1, 1), (3, 12, 2), (18, 99, 1), (999, 0, 1)] {
        let header = RequestHeader::default()
            .with_request_api_key(api_key)
            .with_request_api_version(version)
            .with_correlation_id(77)
            .with_client_id(Some(StrBytes::from_static_str("client")));
        let mut frame =
            Bytes::from([&encode_message(&header, header_version), &b"body"[..]].concat());
        assert_eq!(decode_request_header(&mut frame), Ok(header));
        assert_eq!(frame, "body");
    }
    let mut without_client_id = Bytes::from_static(&[0, 18, 0, 99, 0, 0, 0, 5]);
    assert!(decode_request_header(&mut without_client_id.slice(..7)).is_err());
    assert_eq!(decode_request_header(&mut without_client_id).unwrap().correlation_id, 5);
}
