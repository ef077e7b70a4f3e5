//! Answers the requests for a partition's records that other nodes route here.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_access::LogAccess;
use forklog_cluster::protocol::{
    AwaitRecord, PartitionRequest, RecordRequest, ScanContinuous, ScanPartition, respond,
};

use super::last_records::scan_page;
use crate::analysis::reduce_records;

pub async fn handle_record_request(
    access: &Arc<LogAccess>,
    PartitionRequest { address, request }: PartitionRequest<RecordRequest>,
) -> Bytes {
    let (pool, task_access) = (address.class.get_worker_pool(), access.clone());
    // The requests of a peer connection share one task, which a scan would hold up.
    let task = async move {
        let access = &*task_access;
        match request {
            RecordRequest::ScanPartition(request) => {
                respond(request, |ScanPartition { scan }| scan_page(access, address, scan)).await
            }
            RecordRequest::ScanContinuous(request) => {
                respond(request, |ScanContinuous { scan }| async {
                    let page = scan_page(access, address, scan).await?;
                    let is_stopped = page.is_stopped;
                    Ok((page, is_stopped))
                })
                .await
            }
            RecordRequest::ReduceRecords(request) => {
                respond(request, |request| Box::pin(reduce_records(access, address, request))).await
            }
            RecordRequest::AwaitRecord(request) => {
                respond(request, |AwaitRecord { offset, wait_ms }| async move {
                    let reader = access.open_partition(address).resolve_source().await?;
                    let max_wait = Duration::from_millis(wait_ms.into());
                    reader.logs.wait_for_record(&reader.address, offset, max_wait).await
                })
                .await
            }
        }
    };
    access.cluster.environment.spawn_with_handle(pool, task).await
}
