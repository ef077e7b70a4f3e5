//! The host's event loop.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_storage::Wal;
use futures::FutureExt;
use raft::eraftpb::MessageType;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};

use super::assignment::CheckpointerHandle;
use super::rounds::RoundPacer;
use super::{Call, Host, Priority};
use crate::checkpointer::{Job, RestoredMachine};
use crate::identity::{DiskIdentity, DiskPosition};
use crate::replica::recovery::RecoveryCause;
use crate::replica::{Context, ReplicaOptions, TICKS_PER_ELECTION_TIMEOUT, TICKS_PER_HEARTBEAT};
use crate::transport::{GroupMessage, Lane, LinkEvent, Outbox, RaftFrame};
use crate::wal_record::{StoredGroup, WalContents, encode_peer_positions};
use crate::{GroupId, NodeId, Replica, ReplicaError, StateMachine};

const MAX_EVENTS_PER_ITERATION: usize = 512;
/// A slice of low-priority calls ends at either limit. Production waits for one slice at most.
const MAX_LOW_PRIORITY_CALLS_PER_ITERATION: usize = 16;
const MAX_LOW_PRIORITY_SLICE: Duration = Duration::from_micros(100);
const PEER_POSITIONS_INTERVAL: Duration = Duration::from_secs(1);
/// Election timeouts without a completed sync after which the disk counts as hung.
const DISK_STALL_TIMEOUTS: u32 = 2;
/// Commit indexes share the sync of the peers' positions, and advance it to this interval.
const COMMIT_INDEX_INTERVAL: Duration = Duration::from_millis(800);

pub(super) struct Queues<M: StateMachine> {
    pub high_priority: mpsc::UnboundedReceiver<Call<M>>,
    pub low_priority: mpsc::UnboundedReceiver<Call<M>>,
    pub links: mpsc::Receiver<LinkEvent>,
}

/// What this host remembers of its peers' disks.
pub(super) struct PeerPositions {
    positions: BTreeMap<NodeId, DiskPosition>,
    /// The WAL record that holds them.
    pub sequence: Option<u64>,
    written_at: Instant,
}

impl PeerPositions {
    pub fn append_record(&mut self, context: &mut Context) {
        self.written_at = context.now;
        let record = encode_peer_positions(&self.positions, context.environment.get_wall_time_ms());
        context.last_appended_sequence = context.wal.append(record);
        self.sequence = Some(context.last_appended_sequence);
    }
}

/// A peer's current inbound connections.
#[derive(Default)]
struct InboundLink {
    generation: u64,
    /// By [`Lane`]. Dropping a sender closes its connection.
    close_senders: [Option<oneshot::Sender<()>>; 2],
}

/// All replicas of a host. Only the host's task has them; it lends them to each call.
pub struct Replicas<M: StateMachine> {
    pub(super) host: Host<M>,
    pub(super) replicas: BTreeMap<GroupId, Replica<M>>,
    pub(super) checkpointers: BTreeMap<GroupId, CheckpointerHandle>,
    pub(super) context: Context,
    pub(super) peer_positions: PeerPositions,
    pub(super) durable_sequence: u64,
    /// (the sequence that must be durable first, the argument of `Wal::release_before`)
    pub(super) pending_release: Option<(u64, u64)>,
    /// When the next erasure of the WAL starts, if it can hold deleted data.
    pub(super) erasure_time: Option<Instant>,
    pub(super) unflushed_bytes: u64,
    /// The part of `unflushed_bytes` in replicas that cannot flush.
    pub(super) blocked_bytes: u64,
    identity: DiskIdentity,
    replica_options: ReplicaOptions,
    inbound_links: BTreeMap<NodeId, InboundLink>,
    /// The last time at which a sync completed or no write was pending.
    disk_progress_time: Instant,
    is_shutting_down: bool,
    round_pacer: RoundPacer,
}

impl<M: StateMachine> Replicas<M> {
    pub(super) fn new(
        host: Host<M>,
        wal: Wal,
        identity: DiskIdentity,
        last_sequence: u64,
        contents: WalContents,
    ) -> Self {
        let (options, now) = (&host.0.options, Instant::now());
        let (dialer, link_events) = (&options.dialer, host.0.link_events.clone());
        let (pool, timeout) = (options.get_link_pool(), options.election_timeout);
        let outbox = Outbox::new(dialer.clone(), options.channel, pool, link_events, timeout);
        let mut context = Context {
            blob_store: options.blob_store.clone(),
            known_leaders: options.known_leaders.clone(),
            leader_command_source: options.leader_command_source.clone(),
            last_appended_sequence: last_sequence,
            startup_recovery_cause: identity.get_recovery_cause(),
            ..Context::new(dialer.environment.clone(), wal, outbox, identity.get_incarnation())
        };
        host.0.statistics.incarnation.store(context.incarnation, Ordering::Relaxed);
        context.outbox.set_addresses(options.peer_addresses.clone());
        Self {
            replica_options: ReplicaOptions {
                node_id: options.dialer.node_id,
                election_timeout: options.election_timeout,
                boot_time: now,
            },
            host,
            replicas: BTreeMap::new(),
            checkpointers: BTreeMap::new(),
            context,
            peer_positions: PeerPositions {
                positions: contents.peer_positions,
                sequence: contents.peer_positions_sequence,
                written_at: now,
            },
            durable_sequence: last_sequence,
            pending_release: None,
            erasure_time: None,
            unflushed_bytes: 0,
            blocked_bytes: 0,
            identity,
            inbound_links: BTreeMap::new(),
            disk_progress_time: now,
            is_shutting_down: false,
            round_pacer: RoundPacer::new(now),
        }
    }

    pub fn get_mut(&mut self, group_id: GroupId) -> Result<&mut Replica<M>, ReplicaError> {
        self.replicas.get_mut(&group_id).ok_or(ReplicaError::NotLeader)
    }

    /// The argument of [`crate::Lease::is_valid`].
    pub fn get_time_since_boot(&self) -> Duration {
        self.context.environment.get_time_since_boot()
    }

    /// The share of the memory budget that entries take which no durable checkpoint covers. For a
    /// group that can flush, those of the groups that cannot count only above half of the budget.
    fn get_unflushed_percent(&self, group_id: GroupId) -> u64 {
        let memory_bytes = self.host.0.options.memory_bytes;
        let is_blocked = self.replicas.get(&group_id).is_some_and(Replica::is_flush_blocked);
        let excused_bytes = if is_blocked { 0 } else { self.blocked_bytes.min(memory_bytes / 2) };
        (self.unflushed_bytes - excused_bytes) * 100 / memory_bytes
    }

    /// Whether bulk proposals must wait, because unflushed entries take more than `percent` of the
    /// memory budget or the group is not committing. One stuck group does not block the others.
    pub fn is_backlogged(&self, group_id: GroupId, percent: u64) -> bool {
        let max_uncommitted_bytes = self.host.0.options.memory_bytes / 4;
        self.get_unflushed_percent(group_id) > percent
            || self
                .replicas
                .get(&group_id)
                .is_some_and(|replica| replica.get_uncommitted_bytes() > max_uncommitted_bytes)
    }

    pub(super) fn get_disk_position(&self) -> DiskPosition {
        self.identity.get_position(self.durable_sequence)
    }

    pub(super) fn start_shutdown(&mut self) {
        self.is_shutting_down = true;
        self.tick();
    }

    pub(super) fn insert(
        &mut self,
        group_id: GroupId,
        stored: StoredGroup,
        restored: RestoredMachine<M>,
        jobs: mpsc::UnboundedSender<Job<M>>,
        checkpointer: CheckpointerHandle,
    ) {
        let replica = Replica::open(
            &mut self.context,
            self.replica_options,
            group_id,
            stored,
            restored,
            jobs,
        );
        self.replicas.insert(group_id, replica);
        self.checkpointers.insert(group_id, checkpointer);
        self.handle_replica_count_change();
    }

    pub(super) fn handle_replica_count_change(&mut self) {
        self.update_checkpoint_bytes();
        self.context.has_status_changed = true;
    }

    pub(super) async fn run(mut self, mut queues: Queues<M>) {
        let mut ticker = tokio::time::interval(
            self.replica_options.election_timeout / TICKS_PER_ELECTION_TIMEOUT,
        );
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let host = self.host.clone();
        let mut round_timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            self.poll_replicas();
            let (now, is_committing) = (Instant::now(), self.is_committing());
            let is_paused = self.round_pacer.is_paused(now, is_committing);
            let deadline = self.round_pacer.get_deadline(now, is_committing);
            if let Some(deadline) = deadline.filter(|&time| time != round_timer.deadline()) {
                round_timer.as_mut().reset(deadline);
            }
            let is_round_due = deadline == Some(now);
            let (mut link_event, mut low_priority_call, mut is_tick_due) = (None, None, false);
            tokio::select! {
                biased;
                _ = ticker.tick() => is_tick_due = true,
                sequence = self.context.wal.wait_for_sync() => self.handle_wal_sync(sequence),
                event = queues.links.recv() => link_event = event,
                _ = host.0.call_event.notified() => {}
                _ = host.0.proposal_event.notified(), if !is_paused => {}
                received = queues.low_priority.recv() => low_priority_call = received,
                _ = tokio::task::yield_now(), if is_round_due => {}
                _ = &mut round_timer, if deadline.is_some() => {}
            }
            let link_events =
                std::iter::from_fn(|| queues.links.try_recv().ok()).take(MAX_EVENTS_PER_ITERATION);
            for event in link_event.into_iter().chain(link_events) {
                // A promise must start after the message that it answers arrived, even if this
                // process was paused in between.
                self.context.now = Instant::now();
                if let Some(floor) = self.handle_link_event(event) {
                    self.handle_disk_rollback(floor).await;
                }
            }
            self.context.now = Instant::now();
            let high = std::iter::from_fn(|| queues.high_priority.try_recv().ok());
            let call_count =
                high.take(MAX_EVENTS_PER_ITERATION).map(|call| call(&mut self)).count();
            if call_count == MAX_EVENTS_PER_ITERATION {
                host.0.call_event.notify_one();
            }
            self.record_proposals(Priority::High);
            let mut slice_end = None;
            // `try_recv` would block this thread while a sender of idle priority is preempted.
            let low = std::iter::from_fn(|| queues.low_priority.recv().now_or_never().flatten());
            for call in
                low_priority_call.into_iter().chain(low).take(MAX_LOW_PRIORITY_CALLS_PER_ITERATION)
            {
                let slice_end =
                    *slice_end.get_or_insert_with(|| Instant::now() + MAX_LOW_PRIORITY_SLICE);
                call(&mut self);
                if Instant::now() >= slice_end {
                    break;
                }
            }
            if is_tick_due {
                self.tick();
            }
            if !queues.low_priority.is_empty() {
                // Let the sockets be served before the next slice.
                self.poll_replicas();
                tokio::task::yield_now().await;
            }
        }
    }

    fn is_committing(&self) -> bool {
        self.replicas.values().any(Replica::has_uncommitted_proposals)
    }

    /// Gives `priority` to the proposals that were staged since the last call.
    fn record_proposals(&mut self, priority: Priority) {
        let take_count = |replica: &mut Replica<M>| std::mem::take(&mut replica.new_proposal_count);
        if let count @ 1.. = self.replicas.values_mut().map(take_count).sum() {
            self.round_pacer.record_proposals(priority, count);
        }
    }

    fn poll_changed_replicas(&mut self) {
        for replica in self.replicas.values_mut().filter(|replica| replica.is_poll_required) {
            replica.poll(&mut self.context);
        }
    }

    fn poll_replicas(&mut self) {
        self.poll_changed_replicas();
        self.record_proposals(Priority::Low);
        if self.round_pacer.try_start_round(Instant::now(), self.is_committing()) {
            self.replicas.values_mut().for_each(Replica::submit_proposals);
            self.poll_changed_replicas();
        }
        // Records of peer positions count too. They keep an idle disk's position rising, so that any peer
        // can recognize a copy of it that is a few seconds old.
        let position = self.context.has_participated.then(|| self.get_disk_position());
        self.context.outbox.flush(position.unwrap_or_default(), self.context.now);
        if std::mem::take(&mut self.context.has_status_changed) {
            self.publish_status();
        }
    }

    fn publish_status(&self) {
        let status = self
            .replicas
            .iter()
            .map(|(&id, replica)| (id, replica.get_status(&self.context)))
            .collect();
        if **self.host.0.status.load() != status {
            self.host.0.status.store(Arc::new(status));
            self.host.0.options.status_listener.notify_one();
        }
    }

    fn handle_wal_sync(&mut self, durable_sequence: u64) {
        self.durable_sequence = durable_sequence;
        self.disk_progress_time = Instant::now();
        for replica in self.replicas.values_mut() {
            replica.handle_wal_sync(&mut self.context, durable_sequence);
        }
    }

    fn tick(&mut self) {
        let now = self.context.now;
        if self.durable_sequence >= self.context.last_appended_sequence {
            self.disk_progress_time = now;
        }
        let stall_timeout = self.replica_options.election_timeout * DISK_STALL_TIMEOUTS;
        self.context.is_disk_stalled = now > self.disk_progress_time + stall_timeout;
        self.context.is_leadership_disabled = self.is_shutting_down || self.context.is_disk_stalled;
        self.context.heartbeat_phase = (self.context.heartbeat_phase + 1) % TICKS_PER_HEARTBEAT;
        self.context.catch_up_limits.tick(now);
        self.tick_links();
        let copy_rate_limit = self.context.catch_up_limits.get_copy_rate_limit().unwrap_or(0);
        self.host.0.statistics.copy_rate_limit.store(copy_rate_limit, Ordering::Relaxed);
        for replica in self.replicas.values_mut() {
            replica.tick(&mut self.context);
        }
        let age = now - self.peer_positions.written_at;
        let is_record_due = age >= PEER_POSITIONS_INTERVAL
            || age >= COMMIT_INDEX_INTERVAL
                && self.replicas.values().any(Replica::has_unrecorded_commit);
        if is_record_due
            && self.peer_positions.sequence.is_none_or(|last| last <= self.durable_sequence)
        {
            self.record_positions_and_commit_indexes();
        }
        self.poll_replicas();
        self.reclaim_memory();
        self.update_checkpoint_bytes();
        self.start_due_erasure();
        self.reclaim_wal();
        self.publish_status();
    }

    fn tick_links(&mut self) {
        let ReplicaOptions { node_id, election_timeout, .. } = self.replica_options;
        let Context { saturated_links, outbox, now, .. } = &mut self.context;
        let own_links = outbox.iter_saturated_peers(*now).map(|peer| (node_id, peer));
        saturated_links.record_links(own_links, *now);
        saturated_links.tick(node_id, election_timeout, *now);
        // In an overload, a round trip would include the queue of the other lanes.
        if !saturated_links.is_overloaded {
            outbox.expire_min_round_trips(*now);
        }
    }

    /// Returns an incarnation to exceed, if the event shows that this disk has forgotten something.
    fn handle_link_event(&mut self, event: LinkEvent) -> Option<u64> {
        match event {
            LinkEvent::Connected { peer, remembered, version } => {
                self.context.outbox.mark_verified(peer, version);
                let position = remembered.filter(|position| !self.identity.includes(*position))?;
                tracing::warn!(
                    peer,
                    "a peer has seen a later state of this disk; replicas will recover"
                );
                return Some(position.incarnation);
            }
            LinkEvent::Accepted { peer, lane, reply, close } => {
                self.context.outbox.add_peer(peer);
                let link = self.inbound_links.entry(peer).or_default();
                if lane == Lane::Main {
                    *link = InboundLink { generation: link.generation + 1, ..Default::default() };
                }
                link.close_senders[lane as usize] = Some(close);
                let generation = link.generation;
                let _ = reply.send((generation, self.peer_positions.positions.get(&peer).copied()));
            }
            LinkEvent::Closed { peer } => {
                self.context.peer_silences.record_disconnection(peer, self.context.now);
                self.replicas.values_mut().for_each(|replica| replica.advance_election(peer));
            }
            LinkEvent::Progress { peer } => {
                if let Some((window, _)) = self.context.outbox.get_window_mut(peer) {
                    window.record_progress(self.context.now);
                }
                let (replicas, context) = (self.replicas.values_mut(), &self.context);
                replicas.for_each(|replica| replica.handle_link_progress(context, peer));
            }
            LinkEvent::Echo { peer, probe } => {
                self.context.outbox.record_echo(peer, probe, self.context.now)
            }
            LinkEvent::Frame { peer, generation, frame } => {
                // A frame of the peer's previous boot may acknowledge entries that it has lost.
                if self.inbound_links.get(&peer).is_some_and(|link| link.generation == generation) {
                    self.handle_frame(peer, frame);
                }
            }
        }
        std::mem::take(&mut self.context.has_evidence_of_loss).then(|| {
            tracing::warn!(
                "a leader counts on entries that this disk lacks; replicas will recover"
            );
            0
        })
    }

    /// Both share one timer, which this restarts.
    fn record_positions_and_commit_indexes(&mut self) {
        self.peer_positions.append_record(&mut self.context);
        self.replicas.values_mut().for_each(Replica::record_commit_index);
    }

    fn handle_frame(&mut self, peer: NodeId, frame: RaftFrame) {
        self.context.peer_silences.record_frame(peer, self.context.now);
        let remembered = self.peer_positions.positions.entry(peer).or_default();
        if frame.sender_position.supersedes(remembered) {
            let previous = std::mem::replace(remembered, frame.sender_position);
            // A backup of this disk must show that the peer has run since its own backup.
            if previous.boot_id != frame.sender_position.boot_id {
                self.record_positions_and_commit_indexes();
            }
        }
        // Give every peer a chance to expose an old disk before this one takes part.
        let grace_end = self.replica_options.boot_time + self.replica_options.election_timeout;
        let outbox = &self.context.outbox;
        if !outbox.is_verified(peer) || (self.context.now < grace_end && !outbox.are_all_verified())
        {
            return;
        }
        let is_abstaining = self.is_abstaining();
        for (group_id, message) in frame.messages {
            let entry_bytes = match &message {
                GroupMessage::Raft(message) => message.entries.iter().map(|e| e.data.len()).max(),
                _ => None,
            };
            let max_percent = self.subtract_transient_copies(150, entry_bytes.unwrap_or(0));
            let is_flush_behind = self.get_unflushed_percent(group_id) > max_percent;
            let Some(replica) = self.replicas.get_mut(&group_id) else { continue };
            // A follower whose disk cannot keep up falls behind, instead of running out of memory.
            let is_lagging = is_flush_behind && replica.get_flushing_bytes() > 0;
            let is_dropped = matches!(&message, GroupMessage::Raft(message)
                if is_abstaining || (is_lagging && message.msg_type == MessageType::MsgAppend));
            if !is_dropped {
                replica.handle_message(&mut self.context, peer, message);
            }
        }
    }

    /// Whether no replica may take part in Raft yet. The first one that does makes peers take the
    /// node's previous disk for a rolled-back one, in all of its groups.
    fn is_abstaining(&self) -> bool {
        !self.context.has_participated
            && self.replicas.len() > 1
            && self.replicas.values().any(|replica| replica.may_need_previous_disk(&self.context))
    }

    /// Nothing is sent before the new incarnation is durable: the next frame overwrites the
    /// evidence that the peer holds.
    async fn handle_disk_rollback(&mut self, incarnation_floor: u64) {
        if let Err(error) = self.identity.renew(incarnation_floor).await {
            let environment = self.context.environment.clone();
            return environment
                .stop_node(&format!("cannot write the identity file: {error}"))
                .await;
        }
        self.context.now = Instant::now();
        self.context.incarnation = self.identity.get_incarnation();
        self.host.0.statistics.incarnation.store(self.context.incarnation, Ordering::Relaxed);
        for replica in self.replicas.values_mut() {
            replica.start_recovery(&mut self.context, RecoveryCause::DataLoss);
        }
    }
}
