//! Sends a request to the leader or the replay node of a partition, and again after a failure.

use std::sync::atomic::{AtomicBool, Ordering};

use forklog_access::{LogAccess, Principal};
use forklog_cluster::protocol::{PartitionAddress, PartitionRequest, PeerRequest, RecordRequest};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::fork::TransactionCut;
use forklog_logs::Target;
use forklog_storage::STORE_READ_TIMEOUT;
use tokio::time::{Instant, timeout_at};

use crate::forks::retry_on_target;

pub(crate) type PartitionCut = (u32, TransactionCut);

/// A topic or fork that `principal` is authorized to read.
#[derive(Clone, Copy)]
pub(crate) struct TargetReader<'a> {
    pub access: &'a LogAccess,
    pub principal: &'a Principal,
    pub target: &'a Target,
    pub class: TrafficClass,
    /// Sorted by partition. The reader skips these transactions, as a fork at the end would.
    pub cuts: &'a [PartitionCut],
}

impl TargetReader<'_> {
    pub async fn call_leader<R: PeerRequest<Service = RecordRequest>>(
        self,
        partition: u32,
        create_request: impl Fn() -> R,
    ) -> Result<R::Response> {
        let Self { access, principal, target, class, cuts } = self;
        let create_request = &create_request;
        let call = |target: Target| async move {
            let shard_id = target.get_shard_id(&access.cluster, partition);
            let mut source = target.get_source(partition);
            let cuts = cuts[cuts.partition_point(|(index, _)| *index < partition)..].iter();
            source
                .prefix
                .add_cuts(cuts.map_while(|&(index, cut)| (index == partition).then_some(cut)));
            let source = source.into();
            let address =
                PartitionAddress { class, ..principal.create_address(&target, shard_id, source) };
            let (cluster, log_id) = (&access.cluster, address.source.log_id);
            let call_node = |node_id| {
                let (address, request) = (address.clone(), create_request());
                cluster.call(node_id, class, PartitionRequest { address, request })
            };
            if !cluster.config.is_replay_node() {
                let leader = cluster.gossip.get_view().get_partition_leader(shard_id, partition)?;
                return call_node(leader).await;
            }
            // Any replay node can answer, but the partition's own has it in its cache.
            let (router, own_id) =
                (cluster.map.load().replay.create_router(), cluster.config.node_id);
            let node_id = router.find_leader(address.source.root_id, log_id).unwrap_or(own_id);
            // After the store's timeout, this node would only wait as long again.
            let deadline = Instant::now() + STORE_READ_TIMEOUT;
            match call_node(node_id).await {
                Err(error)
                    if error.is_retriable() && node_id != own_id && Instant::now() < deadline =>
                {
                    call_node(own_id).await
                }
                result => result,
            }
        };
        // Requests to a hung store fail at once for some seconds after a timeout. A retry that
        // follows those gets only the rest of the store's timeout.
        let (deadline, is_retry) = (Instant::now() + STORE_READ_TIMEOUT, AtomicBool::new(false));
        let attempt = |target| {
            let (call, is_retry) = (call(target), is_retry.swap(true, Ordering::Relaxed));
            async move {
                if !is_retry {
                    return call.await;
                }
                let message = format!("the read of partition {partition} has timed out; retry");
                timeout_at(deadline, call).await.map_err(|_| RequestError::timed_out(message))?
            }
        };
        retry_on_target(&access.directory, target, attempt).await
    }
}
