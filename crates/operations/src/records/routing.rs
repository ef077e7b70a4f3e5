//! Sends a request to the leader of a partition, and again after a failure.

use forklog_access::{LogAccess, Principal};
use forklog_cluster::protocol::{PartitionAddress, PartitionRequest, PeerRequest, RecordRequest};
use forklog_cluster::{Result, TrafficClass};
use forklog_logs::Target;

use crate::forks::retry_on_target;

/// A topic or fork that `principal` is authorized to read.
#[derive(Clone, Copy)]
pub(crate) struct TargetReader<'a> {
    pub access: &'a LogAccess,
    pub principal: &'a Principal,
    pub target: &'a Target,
    pub class: TrafficClass,
}

impl TargetReader<'_> {
    pub async fn call_leader<R: PeerRequest<Service = RecordRequest>>(
        self,
        partition: u32,
        create_request: impl Fn() -> R,
    ) -> Result<R::Response> {
        let Self { access, principal, target, class } = self;
        let shard_id = target.get_placement().get_shard_id(partition);
        let create_request = &create_request;
        let call = |target: Target| async move {
            let leader =
                access.cluster.gossip.get_view().get_partition_leader(shard_id, partition)?;
            let source = target.get_source(partition).into();
            let address = PartitionAddress { class, ..principal.create_address(&target, source) };
            access
                .cluster
                .call(leader, class, PartitionRequest { address, request: create_request() })
                .await
        };
        retry_on_target(&access.directory, target, call).await
    }
}
