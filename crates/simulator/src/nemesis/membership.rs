//! An operator's changes of membership, which run concurrently with all other faults.

use anyhow::Result;
use forklog_api::AdminRequest;
use rand::seq::SliceRandom;

use super::Nemesis;
use crate::Node;

/// Each shard costs simulation time.
const MAX_SHARD_COUNT: u32 = 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MembershipFault {
    Join,
    /// The node is drained and then resumed, so that replicas move away and back.
    Drain,
    Remove,
    /// Partitions and groups move to a new shard.
    Split,
}

impl MembershipFault {
    pub const ALL: [Self; 4] = [Self::Join, Self::Drain, Self::Remove, Self::Split];
}

impl Nemesis<'_> {
    /// A request can time out, or be refused because too few nodes would remain.
    pub(super) async fn change_membership(
        &self,
        fault: MembershipFault,
        node: &Node,
    ) -> Result<()> {
        let (node_id, operator) = (node.get_id(), self.choose_node());
        match fault {
            MembershipFault::Join => drop(self.cluster.start_spare_node()?),
            MembershipFault::Drain => {
                let result = operator.execute_admin(AdminRequest::DrainNode { node_id }).await;
                tracing::warn!(node_id, ?result, "requested a drain");
                self.wait_for_fault_duration().await;
                let request = AdminRequest::ResumeNode { node_id };
                let result = self.choose_node().execute_admin(request).await;
                tracing::warn!(node_id, ?result, "requested the end of a drain");
            }
            MembershipFault::Split => {
                let shard_count =
                    operator.get_cluster_status().await.unwrap_or_default().shards.len() as u32;
                // Most pairs name no partition, and are refused.
                let mut pairs = Vec::from_iter(
                    (0..shard_count).flat_map(|id| (0..4).map(move |partition| (id, partition))),
                );
                pairs.shuffle(&mut *self.random.borrow_mut());
                for (shard_id, first_partition) in
                    pairs.into_iter().filter(|_| shard_count < MAX_SHARD_COUNT)
                {
                    let result = operator
                        .execute_admin(AdminRequest::SplitShard { shard_id, first_partition })
                        .await;
                    if !result
                        .as_ref()
                        .is_err_and(|error| error.to_string().contains(" partition "))
                    {
                        tracing::warn!(shard_id, first_partition, ?result, "requested a split");
                        break;
                    }
                }
            }
            MembershipFault::Remove => {
                let result = operator.execute_admin(AdminRequest::RemoveNode { node_id }).await;
                tracing::warn!(node_id, ?result, "requested a removal");
            }
        }
        Ok(())
    }
}
