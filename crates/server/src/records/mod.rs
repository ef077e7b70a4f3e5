//! Record operations for clients that are not Kafka clients. Any node takes a request, and asks the
//! partitions' leaders.

mod append;
mod diff;
mod filter;
mod read;
mod routing;
mod scan;
mod search;

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::encode;
use serde::{Deserialize, Serialize};

pub(crate) use self::append::append_records;
pub(crate) use self::diff::diff_fork;
pub(crate) use self::read::{read_records, wait_for_records};
use self::routing::PartitionAddress;
pub(crate) use self::scan::ScanPermits;
pub(crate) use self::search::search_records;
use crate::node::Node;

/// A request to a partition's leader. Each variant's comment names the response.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RecordRequest {
    /// The `RecordPage`.
    Scan(scan::Scan),
    /// `()`, once the partition may have a record at `offset`, or after `wait_ms`.
    Wait { offset: i64, wait_ms: u32 },
    /// The `RecordPage` and its `is_stopped`. Since protocol version 4.
    ScanContinuous(scan::Scan),
}

pub(crate) type PartitionRequest = Box<(PartitionAddress, RecordRequest)>;

pub(crate) async fn handle_request(node: &Arc<Node>, request: PartitionRequest) -> Bytes {
    let (address, request) = *request;
    let (pool, task_node) = (address.class.get_worker_pool(), node.clone());
    // The requests of a peer connection share one task, which a scan would hold up.
    let task = async move {
        let node = &*task_node;
        match request {
            RecordRequest::Scan(scan) => encode(&scan::scan_partition(node, address, scan).await),
            RecordRequest::ScanContinuous(scan) => {
                let page = scan::scan_partition(node, address, scan).await;
                encode(&page.as_ref().map(|page| (page, page.is_stopped)))
            }
            RecordRequest::Wait { offset, wait_ms } => {
                encode(&read::wait_on_leader(node, address, offset, wait_ms).await)
            }
        }
    };
    node.environment.spawn_with_handle(pool, task).await
}
