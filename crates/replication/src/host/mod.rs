//! The handle through which other tasks reach a host.

mod assignment;
mod driver;
mod reclamation;
mod rounds;
mod startup;

use std::collections::BTreeMap;
use std::future::Future;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use forklog_core::membership::Configuration;
use forklog_env::Pool;
use forklog_storage::{BlobStore, Checkpoint, SyncMonitor};
use tokio::sync::{Notify, Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio::time::Instant;

pub use self::driver::Replicas;
use crate::checkpointer::RestoredMachine;
use crate::identity::write_stop_file;
use crate::transport::{LinkEvent, serve_inbound_link};
use crate::{
    Channel, Dialer, DiskCredit, GroupFiles, GroupId, Impairment, NodeId, PeerConnection,
    ReplicaError, StateMachine,
};

#[derive(Clone)]
pub struct HostOptions {
    pub dialer: Dialer,
    pub channel: Channel,
    pub pool: Pool,
    /// It encodes and submits the WAL's commits.
    pub wal_pool: Pool,
    /// Until [`Host::set_peer_addresses`].
    pub peer_addresses: BTreeMap<NodeId, String>,
    /// The cluster has no other node, so lost entries cannot be recovered.
    pub is_only_node: bool,
    pub directory: PathBuf,
    pub election_timeout: Duration,
    /// The time within which deleted data leaves the WAL.
    pub erasure_deadline: Duration,
    /// The budget for the entries of all replicas.
    pub memory_bytes: u64,
    /// Applied bytes between a group's checkpoints. The default divides the budget among replicas.
    pub checkpoint_bytes: Option<u64>,
    pub wal_file_size: u64,
    /// Without it, entries are written to the WAL whole.
    pub blob_store: Option<Arc<BlobStore>>,
    pub sync_monitor: Option<Arc<SyncMonitor>>,
    /// Notified after each change of the [`StatusTable`].
    pub status_listener: Arc<Notify>,
    pub known_leaders: Arc<crate::KnownLeaders>,
    pub leader_command_source: Option<crate::LeaderCommandSource>,
}

impl HostOptions {
    /// A host that has one thread leaves its connections to another.
    fn get_link_pool(&self) -> Pool {
        if self.pool == Pool::Replication { Pool::Links } else { self.pool }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    High,
    /// Runs in bounded slices between high-priority work.
    Low,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    pub term: u64,
    pub leader: Option<NodeId>,
    /// When this replica won `term`. No earlier leader can commit a command that it receives afterwards.
    pub election_instant: Option<Instant>,
    /// This replica leads, has applied an entry of its term, and serves.
    pub is_established_leader: bool,
    /// It would be, but for [`StateMachine::REQUIRES_RECORDED_FORMATION`].
    pub awaits_formation_record: bool,
    /// Known on the leader only.
    pub in_sync_replicas: Vec<NodeId>,
    /// The followers to which this leader's node cannot send as fast as its groups append.
    pub saturated_followers: Vec<NodeId>,
    /// Its writes of the WAL, of segments or of checkpoints fail or hang.
    pub is_write_blocked: bool,
    pub is_recovering: bool,
    /// The leader lacks entries that this replica has committed.
    pub is_diverged: bool,
    /// It may have lost data, and too few other voters are intact for it to recover.
    pub is_stalled: bool,
    /// It is stalled until [`Host::confirm_disk`].
    pub needs_confirmation: bool,
    /// The latest one that this replica knows to be committed.
    pub configuration: Configuration,
}

pub type StatusTable = BTreeMap<GroupId, GroupStatus>;

#[derive(Default)]
pub struct HostStatistics {
    pub memory_bytes: AtomicU64,
    pub unflushed_bytes: AtomicU64,
    pub wal_bytes: AtomicU64,
    /// The bytes a second of files that this node may send while its network is congested, or 0.
    pub copy_rate_limit: AtomicU64,
    /// Changes whenever the disk is found to be erased, copied or restored.
    pub incarnation: AtomicU64,
    /// An input: the part of `memory_bytes` in [`HostOptions`] that flushed entries must leave free.
    pub withheld_bytes: AtomicU64,
}

type Call<M> = Box<dyn FnOnce(&mut Replicas<M>) + Send>;

struct Shared<M: StateMachine> {
    options: HostOptions,
    group_files: Arc<dyn GroupFiles<M>>,
    high_priority_calls: mpsc::UnboundedSender<Call<M>>,
    low_priority_calls: mpsc::UnboundedSender<Call<M>>,
    /// Wakes the host for `high_priority_calls`.
    call_event: Notify,
    /// The same, unless the host is between two rounds.
    proposal_event: Notify,
    link_events: mpsc::Sender<LinkEvent>,
    status: ArcSwap<StatusTable>,
    statistics: HostStatistics,
    large_write_permits: Semaphore,
}

/// The low-priority queue takes no lock, so that a low-priority thread cannot block the host. Callers bound
/// their own outstanding calls.
pub struct Host<M: StateMachine>(Arc<Shared<M>>);

impl<M: StateMachine> Clone for Host<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: StateMachine> Host<M> {
    /// Queues `call` for the host's task. Calls of one priority run in order.
    pub fn run(&self, priority: Priority, call: impl FnOnce(&mut Replicas<M>) + Send + 'static) {
        let queue = match priority {
            Priority::High => &self.0.high_priority_calls,
            Priority::Low => &self.0.low_priority_calls,
        };
        let _ = queue.send(Box::new(call));
        if priority == Priority::High {
            self.0.call_event.notify_one();
        }
    }

    /// Like [`Self::run`], for a call that only proposes. A busy host is not woken before its next round.
    pub fn run_before_round(
        &self,
        priority: Priority,
        call: impl FnOnce(&mut Replicas<M>) + Send + 'static,
    ) {
        if priority == Priority::Low {
            return self.run(priority, call);
        }
        let _ = self.0.high_priority_calls.send(Box::new(call));
        self.0.proposal_event.notify_one();
    }

    /// Like [`Self::run`], and returns the result.
    pub fn call<T: Send + 'static, F: FnOnce(&mut Replicas<M>) -> T + Send + 'static>(
        &self,
        priority: Priority,
        call: F,
    ) -> impl Future<Output = T> + use<T, F, M> {
        let (reply, result) = oneshot::channel();
        self.run(priority, move |replicas| drop(reply.send(call(replicas))));
        async move {
            match result.await {
                Ok(value) => value,
                // The host ends only with its node.
                Err(_) => std::future::pending().await,
            }
        }
    }

    pub(crate) async fn acquire_large_write_permit(&self) -> SemaphorePermit<'_> {
        self.0.large_write_permits.acquire().await.expect("the semaphore is never closed")
    }

    /// Queues a command before it returns. With a `term`, only the leader of that term accepts it.
    pub fn propose(
        &self,
        priority: Priority,
        group_id: GroupId,
        term: Option<u64>,
        command: Bytes,
    ) -> impl Future<Output = Result<M::Output, ReplicaError>> + use<M> {
        let (reply, result) = oneshot::channel();
        self.run(priority, move |replicas| match replicas.get_mut(group_id) {
            Ok(replica) if term.is_none() || term == replica.get_leader_term() => {
                replica.propose(command, reply)
            }
            _ => drop(reply.send(Err(ReplicaError::NotLeader))),
        });
        async move { result.await.unwrap_or(Err(ReplicaError::OutcomeUnknown)) }
    }

    /// Runs `read` on the state and the term, once a quorum has confirmed that this node leads.
    pub fn read_confirmed<T: Send + 'static, F: FnOnce(&mut M, u64) -> T + Send + 'static>(
        &self,
        priority: Priority,
        group_id: GroupId,
        read: F,
    ) -> impl Future<Output = Result<T, ReplicaError>> + use<T, F, M> {
        let (reply, result) = oneshot::channel();
        self.run(priority, move |replicas| {
            if let Ok(replica) = replicas.get_mut(group_id) {
                replica.read_confirmed(move |machine, term| drop(reply.send(read(machine, term))));
            }
        });
        async move { result.await.map_err(|_| ReplicaError::NotLeader) }
    }

    /// While the leader's lease is valid, first runs `read` on the state, the term and `false`. If
    /// that returns `None`, it runs with `true` as in [`Self::read_confirmed`], and must then return
    /// a result.
    pub fn read_leased_or_confirmed<
        T: Send + 'static,
        F: Fn(&mut M, u64, bool) -> Option<T> + Send + 'static,
    >(
        &self,
        priority: Priority,
        group_id: GroupId,
        read: F,
    ) -> impl Future<Output = Result<T, ReplicaError>> + use<T, F, M> {
        let (reply, result) = oneshot::channel();
        self.run(priority, move |replicas| {
            let now = replicas.get_time_since_boot();
            let Ok(replica) = replicas.get_mut(group_id) else { return };
            let has_lease = replica.get_lease().is_some_and(|lease| lease.is_valid(now));
            let term = replica.get_leader_term().filter(|_| has_lease);
            match term.and_then(|term| read(replica.get_machine_mut(), term, false)) {
                None => replica.read_confirmed(move |machine, term| {
                    drop(reply.send(read(machine, term, true)))
                }),
                value => drop(reply.send(value)),
            }
        });
        async move { result.await.ok().flatten().ok_or(ReplicaError::NotLeader) }
    }

    /// Like [`Self::read_snapshot`], without the memory for the result.
    pub async fn verify_checkpoint(&self, group_id: GroupId) {
        let (reply, result) = oneshot::channel();
        self.run(Priority::Low, move |replicas| {
            if let Ok(replica) = replicas.get_mut(group_id) {
                replica.verify_checkpoint(reply);
            }
        });
        let _ = result.await;
    }

    /// Reads and verifies a replica's durable checkpoint. Damage starts its repair.
    pub async fn read_snapshot(&self, group_id: GroupId) -> Option<Bytes> {
        let (reply, result) = oneshot::channel();
        self.run(Priority::Low, move |replicas| {
            if let Ok(replica) = replicas.get_mut(group_id) {
                replica.read_snapshot(reply);
            }
        });
        result.await.ok().flatten()
    }

    /// Returns the state in the durable checkpoint of the node `source`, and installs nothing.
    pub async fn fetch_peer_state(&self, source: NodeId, group_id: GroupId) -> io::Result<M> {
        let snapshot = self.0.group_files.fetch_snapshot(source, group_id).await?;
        Ok(RestoredMachine::from_checkpoint(group_id, Some(Checkpoint::decode(snapshot)?))?.machine)
    }

    /// While `impairment` is present, each replica hands its leadership to a follower without it.
    pub fn set_impairment(&self, impairment: Impairment, is_present: bool) {
        self.run(Priority::High, move |replicas| {
            replicas.context.impairments.update(impairment, is_present)
        });
    }

    pub fn set_disk_credit(&self, credit: DiskCredit) {
        self.run(Priority::High, move |replicas| replicas.context.disk_credit = credit);
    }

    /// Has the follower install its leader's checkpoint, if that is later than its own state.
    pub fn skip_to_leader_checkpoint(&self, group_id: GroupId) {
        self.run(Priority::Low, move |Replicas { replicas, context, .. }| {
            if let Some(replica) = replicas.get_mut(&group_id) {
                replica.skip_to_leader_checkpoint(context);
            }
        });
    }

    /// `peers` are live, but this node has no link to them. Each replica that shares a group with one
    /// of them hands its leadership to a follower that reaches all members.
    pub fn set_cut_links(&self, peers: Vec<NodeId>) {
        self.run(Priority::High, move |replicas| replicas.context.cut_links.set_peers(&peers));
    }

    /// While it holds, a replica that is not its group's preferred leader, and whose links are
    /// saturated, steps down.
    pub fn set_slow_network(&self, is_slow: bool) {
        self.run(Priority::High, move |replicas| replicas.context.has_slow_network = is_slow);
    }

    /// `links` are the (sender, receiver) pairs that the nodes report as saturated.
    pub fn record_saturated_links(&self, links: Vec<(NodeId, NodeId)>) {
        self.run(Priority::High, move |Replicas { context, .. }| {
            context.saturated_links.record_links(links.into_iter(), context.now)
        });
    }

    /// Returns the mean round trip of the heartbeats to each follower since the last call.
    pub async fn take_round_trips(&self) -> BTreeMap<NodeId, Duration> {
        self.call(Priority::High, |replicas| replicas.context.round_trips.take_means()).await
    }

    pub fn get_status(&self) -> Arc<StatusTable> {
        self.0.status.load_full()
    }

    pub fn get_statistics(&self) -> &HostStatistics {
        &self.0.statistics
    }

    /// Entries that are still filling their checkpoint interval take a quarter of the budget.
    pub(crate) fn is_memory_scarce(&self) -> bool {
        let unflushed_bytes =
            self.0.statistics.unflushed_bytes.load(std::sync::atomic::Ordering::Relaxed);
        unflushed_bytes > self.0.options.memory_bytes / 2
    }

    /// Makes every replica hand its leadership over and never campaign again.
    pub fn start_shutdown(&self) {
        self.run(Priority::High, Replicas::start_shutdown);
    }

    /// Call it last in a shutdown, so that hard links to the stopped node's files start no recovery.
    pub async fn record_stop(&self) -> io::Result<()> {
        let position = self.call(Priority::High, |replicas| replicas.get_disk_position()).await;
        let HostOptions { dialer, directory, .. } = &self.0.options;
        write_stop_file(&dialer.environment, directory, position).await
    }

    /// Serves an inbound connection of this host's channel.
    pub fn accept_link(&self, connection: PeerConnection) {
        let events = self.0.link_events.clone();
        self.0.options.dialer.environment.spawn(self.0.options.get_link_pool(), async move {
            let peer = connection.peer;
            let result: io::Result<()> = serve_inbound_link(connection, events).await;
            tracing::debug!(peer, ?result, "an inbound Raft connection ended");
        });
    }
}
