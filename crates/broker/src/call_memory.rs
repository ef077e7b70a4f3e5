//! Reserves the memory of an agent's decoded request, and of the response that is built from it.

use std::io;
use std::pin::pin;

use bytes::Bytes;
use forklog_admission::{MAX_UNRESERVED_BYTES, MemoryUse};
use forklog_api::AdminRequest;
use forklog_kafka::protocol::messages::ApiKey;
use forklog_kafka::protocol::protocol::Decodable;
use forklog_kafka::wire::decode_and_count_elements;
use futures::StreamExt;

use crate::connection::{Connection, check_version, create_protocol_error};

/// A decoded array element, its state while it is handled, and its entry in the response.
const ELEMENT_BYTES: usize = 512;
/// For a response whose size does not follow from its request. It bounds how many are built at once;
/// each reserves its real size when it is encoded.
pub(crate) const LISTING_BYTES: usize = 128 << 10;

fn estimate_call_bytes(key: ApiKey, element_count: usize) -> usize {
    use ApiKey::*;
    match key {
        // The client chooses how long these wait. Their elements move to the fetch session or to the
        // group, which have their own limits.
        Fetch | JoinGroup | SyncGroup => 0,
        OffsetFetch
        | ListGroups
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
        DiffFork(request) => request.max_bytes as usize,
        DescribeTopic { .. }
        | DescribeFork { .. }
        | GetForkUsage { .. }
        | GetGroupLag { .. }
        | ListForks { .. }
        | ListBranches { .. }
        | ListTopics { .. } => LISTING_BYTES,
        _ => 0,
    }
}

impl Connection {
    /// Sets `call_permit` if the request is an agent's, and large once it is decoded.
    pub(crate) async fn decode_call<T: Decodable>(
        &mut self,
        key: ApiKey,
        version: i16,
        body: Bytes,
    ) -> io::Result<T> {
        check_version(key, version)?;
        let decode_body = |mut body| {
            decode_and_count_elements::<T>(&mut body, version).map_err(create_protocol_error)
        };
        if self.client.principal.is_agent() {
            let (request, element_count) = decode_body(body.clone())?;
            let byte_count = estimate_call_bytes(key, element_count);
            if byte_count <= MAX_UNRESERVED_BYTES {
                return Ok(request);
            }
            // It waits in its encoded form.
            drop(request);
            Box::pin(self.reserve_call_memory(byte_count)).await?;
        }
        Ok(decode_body(body)?.0)
    }

    async fn reserve_call_memory(&mut self, byte_count: usize) -> io::Result<()> {
        let (access, principal) = (self.client.access.clone(), self.client.principal.clone());
        let mut reservation =
            pin!(access.reserve_memory(&principal, MemoryUse::AgentCall, byte_count));
        self.call_permit = loop {
            tokio::select! {
                biased;
                permit = &mut reservation => break Some(permit),
                // The earlier requests can hold the memory that this one needs.
                Some(outcome) = self.pipeline.next() => self.finish_request(outcome)?,
            }
        };
        Ok(())
    }
}
