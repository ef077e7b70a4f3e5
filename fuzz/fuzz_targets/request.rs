//! Request decoding does not panic, and an accepted request equals `kafka-protocol`'s own result.

#![no_main]

use std::fmt::Debug;

use bytes::Bytes;
use forklog_kafka::protocol::messages::*;
use forklog_kafka::protocol::protocol::{Decodable, Request};
use forklog_kafka::wire::{decode_request, decode_request_header};

fn check_request<T: Request + Decodable + Debug + PartialEq>(header: &RequestHeader, body: &Bytes) {
    let version = header.request_api_version;
    if header.request_api_key == T::KEY
        && let Ok(request) = decode_request::<T>(&mut body.clone(), version)
    {
        assert_eq!(request, T::decode(&mut body.clone(), version).unwrap());
    }
}

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    let mut body = Bytes::copy_from_slice(frame);
    let Ok(header) = decode_request_header(&mut body) else { return };
    let checks = [
        check_request::<AddOffsetsToTxnRequest>,
        check_request::<AddPartitionsToTxnRequest>,
        check_request::<AlterConfigsRequest>,
        check_request::<ApiVersionsRequest>,
        check_request::<ConsumerGroupDescribeRequest>,
        check_request::<ConsumerGroupHeartbeatRequest>,
        check_request::<CreatePartitionsRequest>,
        check_request::<CreateTopicsRequest>,
        check_request::<DeleteGroupsRequest>,
        check_request::<DeleteRecordsRequest>,
        check_request::<DeleteTopicsRequest>,
        check_request::<DescribeClusterRequest>,
        check_request::<DescribeConfigsRequest>,
        check_request::<DescribeGroupsRequest>,
        check_request::<DescribeLogDirsRequest>,
        check_request::<DescribeProducersRequest>,
        check_request::<DescribeTransactionsRequest>,
        check_request::<EndTxnRequest>,
        check_request::<FetchRequest>,
        check_request::<FindCoordinatorRequest>,
        check_request::<HeartbeatRequest>,
        check_request::<IncrementalAlterConfigsRequest>,
        check_request::<InitProducerIdRequest>,
        check_request::<JoinGroupRequest>,
        check_request::<LeaveGroupRequest>,
        check_request::<ListGroupsRequest>,
        check_request::<ListOffsetsRequest>,
        check_request::<ListTransactionsRequest>,
        check_request::<MetadataRequest>,
        check_request::<OffsetCommitRequest>,
        check_request::<OffsetDeleteRequest>,
        check_request::<OffsetFetchRequest>,
        check_request::<OffsetForLeaderEpochRequest>,
        check_request::<ProduceRequest>,
        check_request::<SaslAuthenticateRequest>,
        check_request::<SaslHandshakeRequest>,
        check_request::<SyncGroupRequest>,
        check_request::<TxnOffsetCommitRequest>,
    ];
    checks.iter().for_each(|check| check(&header, &body));
});
