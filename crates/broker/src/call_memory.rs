//! Estimates the memory of an agent's decoded request, and of the response that is built from it.

use forklog_api::AdminRequest;
use forklog_kafka::protocol::messages::ApiKey;

/// A decoded array element, its state while it is handled, and its entry in the response.
const ELEMENT_BYTES: usize = 512;
/// For a response whose size does not follow from its request. It bounds how many are built at once;
/// each reserves its real size when it is encoded.
pub(crate) const LISTING_BYTES: usize = 128 << 10;

pub(crate) fn estimate_call_bytes(key: ApiKey, element_count: usize) -> usize {
    use ApiKey::*;
    match key {
        // The client chooses how long these wait. Their elements move to the fetch session or to the
        // group, which have their own limits.
        Fetch | JoinGroup | SyncGroup => 0,
        OffsetFetch
        | ListGroups
        | ListTransactions
        | DescribeTransactions
        | DescribeProducers
        | DescribeGroups
        | ConsumerGroupDescribe
        | DescribeConfigs
        | DescribeLogDirs => LISTING_BYTES + element_count * ELEMENT_BYTES,
        _ => element_count * ELEMENT_BYTES,
    }
}

pub(crate) fn estimate_admin_bytes(request: &AdminRequest) -> usize {
    use AdminRequest::*;
    match request {
        ReadRecords(request) => request.limits.byte_count as usize,
        SearchRecords(request) => request.limits.byte_count as usize,
        QueryRecords(request) => request.max_bytes as usize,
        DiffContent(request) => request.max_bytes as usize,
        DiffFork(request) => request.max_bytes as usize,
        DescribeTopic { .. }
        | DescribePartitions { .. }
        | DescribeFork { .. }
        | GetForkUsage { .. }
        | GetGroupLag { .. }
        | ListForks { .. }
        | ListBranches { .. }
        | ListTopics { .. } => LISTING_BYTES,
        _ => 0,
    }
}
