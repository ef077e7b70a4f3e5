//! Ends descriptor leases before a change of their forks is proposed. No committed state then
//! contradicts a valid lease, so no read of the catalog has to wait. See `journal/decisions/descriptor-leases.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{DESCRIPTOR_LEASE, LeaseHolder, RevokeLeases};
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::TopicId;
use forklog_core::catalog::ForkSelector;
use forklog_env::Pool;
use forklog_replication::{Host, Priority, ReplicaError, Replicas};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use crate::lease_table::DescriptorGrant;
use crate::machine::{CONTROLLER_GROUP_ID, CatalogMachine};

const MAX_REVOCATIONS_PER_BATCH: usize = 16_384;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// While it exists, the leader of `term` grants no lease on the forks of `selector`.
pub(crate) struct ChangeGuard {
    host: Host<CatalogMachine>,
    selector: ForkSelector,
    pub term: u64,
}

impl Drop for ChangeGuard {
    fn drop(&mut self) {
        let (selector, term) = (self.selector.clone(), self.term);
        self.host.run(Priority::High, move |replicas| {
            if let Ok(replica) = replicas.get_mut(CONTROLLER_GROUP_ID)
                && replica.get_leader_term() == Some(term)
            {
                replica.get_machine_mut().get_leader_state(term).1.finish_change(&selector);
            }
        });
    }
}

/// Its receiver gets a value once the holder has confirmed the revocation.
type Revocation = (TopicId, oneshot::Sender<()>);

pub(crate) struct LeaseRevoker(mpsc::UnboundedSender<(LeaseHolder, Revocation)>);

impl LeaseRevoker {
    pub fn start(cluster: &Arc<Cluster>) -> Self {
        let (sender, queue) = mpsc::unbounded_channel();
        cluster.environment.spawn(Pool::Fork, send_revocations(cluster.clone(), queue));
        Self(sender)
    }

    /// Returns once no node holds a lease on a fork of `selector`, after
    /// [`DESCRIPTOR_LEASE`] at most.
    pub async fn end_leases(
        &self,
        host: &Host<CatalogMachine>,
        selector: ForkSelector,
    ) -> Result<ChangeGuard> {
        let guard_host = host.clone();
        let start_change = move |replicas: &mut Replicas<CatalogMachine>| {
            let replica = replicas.get_mut(CONTROLLER_GROUP_ID)?;
            let term = replica.get_leader_term().ok_or(ReplicaError::NotLeader)?;
            let (catalog, table) = replica.get_machine_mut().get_leader_state(term);
            let leases = table.start_change(catalog, selector.clone());
            Result::<_>::Ok((ChangeGuard { host: guard_host, selector, term }, leases))
        };
        let (guard, leases) = host.call(Priority::High, start_change).await?;
        let queue_revocation = |DescriptorGrant { fork_id, holder, expiry_time }| {
            let (sender, confirmation) = oneshot::channel();
            let _ = self.0.send((holder, (fork_id, sender)));
            (confirmation, expiry_time)
        };
        let revocations = Vec::from_iter(leases.granted.into_iter().map(queue_revocation));
        for (confirmation, expiry_time) in revocations {
            if !matches!(timeout_at(expiry_time, confirmation).await, Ok(Ok(()))) {
                sleep_until(expiry_time).await;
            }
        }
        if let Some(expiry_time) = leases.inherited_expiry_time {
            sleep_until(expiry_time).await;
        }
        Ok(guard)
    }
}

/// Sends one request to each holder for all revocations that are waiting.
async fn send_revocations(
    cluster: Arc<Cluster>,
    mut queue: mpsc::UnboundedReceiver<(LeaseHolder, Revocation)>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_REVOCATIONS_PER_BATCH).await > 0 {
        let mut revocations_by_holder = BTreeMap::<_, Vec<_>>::new();
        for (holder, revocation) in batch.drain(..) {
            revocations_by_holder.entry(holder).or_default().push(revocation);
        }
        for (holder, revocations) in revocations_by_holder {
            cluster
                .environment
                .spawn(Pool::Fork, call_holder(cluster.clone(), holder, revocations));
        }
    }
}

async fn call_holder(cluster: Arc<Cluster>, holder: LeaseHolder, revocations: Vec<Revocation>) {
    let (fork_ids, confirmations): (Vec<_>, Vec<_>) = revocations.into_iter().unzip();
    let call_until_confirmed = async {
        let create_request = || RevokeLeases { holder, fork_ids: fork_ids.clone() };
        while cluster.call(holder.node_id, TrafficClass::Fork, create_request()).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    };
    if timeout(DESCRIPTOR_LEASE.get_grantor_duration(), call_until_confirmed).await.is_ok() {
        for confirmation in confirmations {
            let _ = confirmation.send(());
        }
    }
}
