//! Admits the partitions of promotions. Those that read evicted records get only a part of the
//! permits, so that a hung object store delays no other promotion.

use forklog_cluster::TrafficClass;
use forklog_core::shard::{LogSource, Shard};
use forklog_logs::ReadPlan;
use tokio::sync::SemaphorePermit;
use tokio::time::timeout_at;

use super::leader::PartitionWork;
use crate::machine::ShardMachine;

impl PartitionWork<'_> {
    /// `list_reads` returns the logs that the work reads, each with its first offset if that is
    /// known. The oldest records are evicted first. Returns `None` at the deadline.
    pub(super) async fn acquire_permits(
        &self,
        list_reads: impl FnOnce(&Shard) -> Vec<(LogSource, Option<i64>)> + Send + 'static,
    ) -> Option<[Option<SemaphorePermit<'_>>; 2]> {
        let (service, cluster) = (self.service, self.service.cluster.clone());
        let inspect_reads = move |ShardMachine { shard, .. }: &mut ShardMachine| {
            list_reads(shard).into_iter().any(|(source, offset)| {
                offset.filter(|_| source.prefix.is_resolved()).is_none_or(|offset| {
                    let plan = ReadPlan::new(shard, &source, offset..offset + 1, 1);
                    plan.is_ok_and(|plan| plan.may_need_store(&cluster))
                })
            })
        };
        let acquire = async {
            let (resources, priority) = (&service.promotions, TrafficClass::Fork.get_priority());
            let needs_store = service.tiering.is_some()
                && service
                    .access_shard(priority, self.shard_id, inspect_reads)
                    .await
                    .unwrap_or(false);
            let store_permit =
                if needs_store { resources.store_permits.acquire().await.ok() } else { None };
            [store_permit, resources.partition_permits.acquire().await.ok()]
        };
        timeout_at(self.deadline, acquire).await.ok()
    }
}
