//! An operator's changes of membership, which run concurrently with all other faults.

use anyhow::Result;
use forklog_api::AdminRequest;

use super::Nemesis;
use crate::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MembershipFault {
    Join,
    /// The node is drained and then resumed, so that replicas move away and back.
    Drain,
    Remove,
}

impl MembershipFault {
    pub const ALL: [Self; 3] = [Self::Join, Self::Drain, Self::Remove];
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
            MembershipFault::Remove => {
                let result = operator.execute_admin(AdminRequest::RemoveNode { node_id }).await;
                tracing::warn!(node_id, ?result, "requested a removal");
            }
        }
        Ok(())
    }
}
