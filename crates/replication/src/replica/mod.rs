//! One replica: raft-rs, its log and its state machine. It performs no I/O itself.

pub(crate) mod blobs;
mod catch_up;
mod commands;
mod configurations;
mod disk_credit;
mod divergence;
mod election;
mod erasure;
mod follower_reads;
mod followers;
mod handover;
mod impairments;
mod leadership;
pub(crate) mod log;
mod membership;
mod messages;
mod peer_silences;
mod persistence;
mod proposals;
pub(crate) mod recovery;
mod recovery_exchange;
mod round_trips;
mod saturated_links;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::Environment;
use forklog_storage::{BlobStore, Wal};
use raft::eraftpb::{ConfState, Entry, HardState, Message};
use raft::{RaftState, RawNode};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use self::configurations::Membership;
pub use self::disk_credit::DiskCredit;
pub use self::impairments::Impairment;
use self::leadership::Leadership;
pub use self::leadership::Lease;
pub(crate) use self::log::MIN_LARGE_ENTRY_BYTES;
use self::log::{LogPosition, ReplicaLog};
pub use self::membership::{ReplicaSummary, SuffixReplacement};
use self::proposals::ProposalReply;
use self::recovery::{Recovery, RecoveryCause};
use crate::checkpointer::{Job, RestoredMachine};
use crate::host::GroupStatus;
use crate::transport::Outbox;
use crate::wal_record::{DurableState, LOST_INCARNATION, LiveRecords, StoredGroup};
use crate::{GroupId, NodeId, ReplicaError, StateMachine};

/// The host ticks this many times in an election timeout.
pub(crate) const TICKS_PER_ELECTION_TIMEOUT: u32 = 12;
/// A leader's Raft clock advances once for each heartbeat.
pub(crate) const TICKS_PER_HEARTBEAT: u32 = 4;
const MAX_MESSAGE_BYTES: u64 = 256 << 10;
const MAX_INFLIGHT_MESSAGES: usize = 256;

/// What the host lends a replica while it drives it.
pub(crate) struct Context {
    pub environment: Environment,
    pub wal: Wal,
    pub blob_store: Option<std::sync::Arc<BlobStore>>,
    pub outbox: Outbox,
    pub catch_up_limits: catch_up::CatchUpLimits,
    pub peer_silences: peer_silences::PeerSilences,
    pub known_leaders: std::sync::Arc<crate::KnownLeaders>,
    pub leader_command_source: Option<crate::LeaderCommandSource>,
    pub now: Instant,
    /// Ticks since the last round of heartbeats. All groups send theirs together, so that those for
    /// one peer share a frame.
    pub heartbeat_phase: u32,
    pub incarnation: u64,
    /// [`crate::identity::DiskIdentity::get_recovery_cause`] at the start.
    pub startup_recovery_cause: RecoveryCause,
    pub last_appended_sequence: u64,
    /// A WAL write has been pending for too long, or the node is shutting down.
    pub is_leadership_disabled: bool,
    /// A WAL write has been pending for too long.
    pub is_disk_stalled: bool,
    pub disk_credit: DiskCredit,
    /// Those of the whole node.
    pub impairments: impairments::Impairments,
    pub cut_links: impairments::CutLinks,
    /// The controller has found this node's network slower than the others'.
    pub has_slow_network: bool,
    pub saturated_links: saturated_links::SaturatedLinks,
    pub round_trips: round_trips::RoundTrips,
    /// A replica has sent a Raft message, or been outside recovery, since the start. Until then
    /// nothing depends on this disk, so peers keep their memory of the node's previous one.
    pub has_participated: bool,
    /// Applied bytes after which a leader proposes a checkpoint.
    pub checkpoint_bytes: u64,
    /// Unflushed entries take less than 40% of the budget.
    pub has_spare_memory: bool,
    pub has_status_changed: bool,
    /// A leader counts on entries that this disk does not have.
    pub has_evidence_of_loss: bool,
}

impl Context {
    pub fn new(environment: Environment, wal: Wal, outbox: Outbox, incarnation: u64) -> Self {
        Self {
            environment,
            wal,
            blob_store: None,
            outbox,
            catch_up_limits: Default::default(),
            peer_silences: Default::default(),
            known_leaders: Default::default(),
            leader_command_source: None,
            now: Instant::now(),
            heartbeat_phase: 0,
            incarnation,
            startup_recovery_cause: RecoveryCause::SuspectDisk,
            last_appended_sequence: 0,
            is_leadership_disabled: false,
            is_disk_stalled: false,
            disk_credit: DiskCredit::UNLIMITED,
            impairments: Default::default(),
            cut_links: Default::default(),
            has_slow_network: false,
            saturated_links: Default::default(),
            round_trips: Default::default(),
            has_participated: false,
            checkpoint_bytes: u64::MAX,
            has_spare_memory: true,
            has_status_changed: true,
            has_evidence_of_loss: false,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ReplicaOptions {
    pub node_id: NodeId,
    pub election_timeout: Duration,
    /// A restart may have erased a promise made just before, so the boot counts as one.
    pub boot_time: Instant,
}

/// The part of a Raft `Ready` that waits for the WAL.
struct PendingWrite {
    sequence: u64,
    ready_number: u64,
    /// The term that the record makes durable.
    term: u64,
    messages: Vec<Message>,
    /// Recovery reads them until this write is durable.
    _replaced_blobs: Vec<blobs::EntryBlob>,
}

enum Installation<M> {
    None,
    /// The replica neither appends nor applies while the checkpointer replaces its checkpoint.
    Fetching,
    Fetched(RestoredMachine<M>),
}

pub struct Replica<M: StateMachine> {
    group_id: GroupId,
    options: ReplicaOptions,
    raft: RawNode<ReplicaLog>,
    machine: M,
    membership: Membership,
    /// See [`StateMachine::REQUIRES_RECORDED_FORMATION`].
    is_formation_recorded: bool,
    applied_index: u64,
    known_commit_index: u64,
    durable_term: u64,
    leadership: Option<Leadership<M>>,
    staged_proposals: Vec<(Entry, Option<ProposalReply<M>>)>,
    last_leader_contact: Instant,
    election_deadline: Instant,
    /// The latest term whose leader is in [`Context::known_leaders`].
    announced_term: u64,
    /// The terms in which this replica has voted since it last had a leader, up to a limit.
    election_count: u32,
    recovery: Option<Recovery>,
    /// The next poll writes a WAL record even if Raft has nothing to persist.
    is_record_required: bool,
    /// The commit index in the last WAL record.
    recorded_commit_index: u64,
    pending_writes: VecDeque<PendingWrite>,
    live_records: LiveRecords,
    live_blobs: blobs::LiveBlobs,
    jobs: mpsc::UnboundedSender<Job<M>>,
    installation: Installation<M>,
    is_checkpoint_damaged: bool,
    /// The term of the last heartbeat response, if that has reported an exhausted [`DiskCredit`].
    exhaustion_term: Option<u64>,
    follower_reads: follower_reads::FollowerReads,
    impairments: impairments::Impairments,
    divergence: divergence::DivergenceState,
    checkpoints: persistence::CheckpointProgress,
    pub(crate) is_poll_required: bool,
    /// Those of `staged_proposals` for which the host has not yet scheduled a round.
    pub(crate) new_proposal_count: usize,
}

/// The result has no members until [`Replica::install_configuration`].
fn create_raft(node_id: NodeId, state: &DurableState, mut log: ReplicaLog) -> RawNode<ReplicaLog> {
    let (start, last) = (log.get_start(), log.get_last());
    // A checkpoint can be ahead of the WAL, and so of the stored term.
    let vote = if last.term > state.term { node_id } else { state.vote };
    let hard_state = HardState {
        term: state.term.max(last.term),
        vote: vote.into(),
        // Past its own log, a replica cannot tell whether its last entries are the committed ones.
        commit: if state.commit_index > last.index {
            start.index
        } else {
            state.commit_index.max(start.index)
        },
        ..HardState::default()
    };
    log.initial_state = RaftState::new(hard_state, ConfState::default());
    let config = raft::Config {
        id: node_id.into(),
        applied: start.index,
        heartbeat_tick: 1,
        election_tick: (TICKS_PER_ELECTION_TIMEOUT / TICKS_PER_HEARTBEAT) as usize,
        // The replica starts elections itself, from the injected randomness.
        min_election_tick: usize::MAX - 1,
        max_election_tick: usize::MAX,
        max_size_per_msg: MAX_MESSAGE_BYTES,
        max_inflight_msgs: MAX_INFLIGHT_MESSAGES,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    RawNode::new(&config, log, &logger).expect("the Raft configuration is valid")
}

/// Returns the entries of `log` that follow the checkpoint at `position`.
fn trim_log(mut log: ReplicaLog, position: LogPosition) -> ReplicaLog {
    if !log.contains(position) {
        return ReplicaLog::new_after(position);
    }
    log.remove_through(position);
    log
}

impl<M: StateMachine> Replica<M> {
    pub(crate) fn open(
        context: &mut Context,
        options: ReplicaOptions,
        group_id: GroupId,
        stored: StoredGroup,
        restored: RestoredMachine<M>,
        jobs: mpsc::UnboundedSender<Job<M>>,
    ) -> Self {
        let StoredGroup { state, log, live_records, live_blobs, .. } = stored;
        let has_gap = log.get_start().index > restored.position.index;
        if has_gap {
            tracing::error!(
                group_id,
                "the checkpoint is older than the WAL; recovering from peers"
            );
        }
        let log = trim_log(log, restored.position);
        let mut membership = Membership::new(state.configuration.clone());
        membership.restore(restored.configuration, &log);
        // A deleted replica of this node may have made a promise since the boot.
        let is_new_group = membership.committed.version == 0;
        let mut replica = Self {
            group_id,
            options,
            raft: create_raft(options.node_id, &state, log),
            machine: restored.machine,
            membership,
            is_formation_recorded: !M::REQUIRES_RECORDED_FORMATION,
            applied_index: restored.position.index,
            known_commit_index: state.commit_index,
            durable_term: state.term,
            leadership: None,
            staged_proposals: Vec::new(),
            last_leader_contact: if is_new_group { options.boot_time } else { context.now },
            election_deadline: options.boot_time,
            announced_term: 0,
            election_count: 0,
            recovery: None,
            is_record_required: true,
            recorded_commit_index: 0,
            pending_writes: VecDeque::new(),
            live_records,
            live_blobs,
            jobs,
            installation: Installation::None,
            is_checkpoint_damaged: false,
            exhaustion_term: None,
            impairments: Default::default(),
            follower_reads: Default::default(),
            divergence: divergence::DivergenceState::new(restored.term_starts),
            checkpoints: persistence::CheckpointProgress::new(restored.position, context.now),
            is_poll_required: true,
            new_proposal_count: 0,
        };
        replica.install_configuration(context);
        replica.schedule_election(context, replica.last_leader_contact);
        if has_gap || state.trusted_incarnation == LOST_INCARNATION {
            replica.start_recovery(context, RecoveryCause::DataLoss);
        } else if state.trusted_incarnation != context.incarnation {
            replica.start_recovery(context, context.startup_recovery_cause);
        }
        replica
    }

    /// The state, which on a follower or an unconfirmed leader may be behind the group's.
    pub fn get_machine(&self) -> &M {
        &self.machine
    }

    /// For changes to the machine's unreplicated parts only.
    pub fn get_machine_mut(&mut self) -> &mut M {
        &mut self.machine
    }

    /// Whether the checkpointer is replacing the state, and with it the files on disk.
    fn is_installing_snapshot(&self) -> bool {
        !matches!(self.installation, Installation::None)
    }

    /// The term, if this replica has the leader role and has applied an entry of that term.
    pub fn get_leader_term(&self) -> Option<u64> {
        self.leadership.as_ref().filter(|l| l.is_established).map(|leadership| leadership.term)
    }

    /// The lease of the term that [`Self::get_leader_term`] returns.
    pub fn get_lease(&self) -> Option<&std::sync::Arc<Lease>> {
        self.leadership.as_ref().filter(|l| l.is_established).map(|leadership| &leadership.lease)
    }

    /// Appends a command. `reply` gets the result of applying it, or is dropped if this replica
    /// loses leadership first.
    pub fn propose(
        &mut self,
        command: Bytes,
        reply: oneshot::Sender<Result<M::Output, ReplicaError>>,
    ) {
        assert!(!command.is_empty(), "an empty entry is a leader's first");
        if !self.is_formation_recorded || self.leadership.is_none() {
            return drop(reply.send(Err(ReplicaError::NotLeader)));
        }
        self.staged_proposals.push((Entry { data: command, ..Entry::default() }, Some(reply)));
        self.new_proposal_count += 1;
    }

    /// Calls `read` with the state and the term once a quorum round that begins after this call has
    /// confirmed the leadership. Drops it otherwise.
    pub fn read_confirmed(&mut self, read: impl FnOnce(&mut M, u64) + Send + 'static) {
        if let Some(leadership) = self.leadership.as_mut().filter(|l| l.is_established) {
            leadership.enqueue_read(Box::new(read));
            self.is_poll_required = true;
        }
    }

    pub(crate) fn verify_checkpoint(&self, reply: oneshot::Sender<()>) {
        let _ = self.jobs.send(Job::Verify(reply));
    }

    pub(crate) fn read_snapshot(&self, reply: oneshot::Sender<Option<Bytes>>) {
        let _ = self.jobs.send(Job::Read(reply));
    }

    pub(crate) fn get_status(&self, context: &Context) -> GroupStatus {
        let is_in_sync = |node_id: &NodeId| {
            self.leadership.as_ref().is_some_and(|leadership| {
                leadership
                    .followers
                    .get(node_id)
                    .map_or(!context.is_disk_stalled, |follower| follower.in_sync_since.is_some())
            })
        };
        let voters = &self.membership.committed.voters;
        let followers = self.leadership.iter().flat_map(|leadership| leadership.followers.keys());
        let is_saturated = |&node_id: &NodeId| context.outbox.is_saturated(node_id, context.now);
        GroupStatus {
            saturated_followers: followers.copied().filter(is_saturated).collect(),
            is_write_blocked: self.is_flush_blocked() || context.is_disk_stalled,
            term: self.raft.raft.term,
            leader: Some(self.raft.raft.leader_id as NodeId).filter(|&leader| leader != 0),
            election_instant: self.leadership.as_ref().map(|leadership| leadership.start_instant),
            is_established_leader: self.get_leader_term().is_some(),
            awaits_formation_record: !self.is_formation_recorded
                && self.leadership.as_ref().is_some_and(|l| l.has_applied_own_entry),
            in_sync_replicas: voters.iter().copied().filter(is_in_sync).collect(),
            configuration: self.membership.committed.clone(),
            is_diverged: self.is_diverged(),
            is_stalled: self.recovery.as_ref().is_some_and(Recovery::is_stalled),
            needs_confirmation: self.recovery.as_ref().is_some_and(Recovery::needs_confirmation),
            is_recovering: self.recovery.is_some() || self.is_installing_snapshot(),
        }
    }

    fn get_log(&self) -> &ReplicaLog {
        self.raft.store()
    }

    /// The last position, including entries that Raft has not yet handed over.
    fn get_last_position(&self) -> LogPosition {
        let log = &self.raft.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    fn get_commit_index(&self) -> u64 {
        self.known_commit_index.max(self.raft.raft.raft_log.committed)
    }

    /// Does all work that is due: WAL records, messages, apply and confirmed reads.
    pub(crate) fn poll(&mut self, context: &mut Context) {
        self.is_poll_required = false;
        self.finish_installation(context);
        self.finish_recovery(context);
        context.has_participated |= self.recovery.is_none();
        self.update_leadership(context);
        self.run_confirmed_reads();
        self.handle_ready(context);
        self.apply_committed_entries(context);
        self.advance_handover(context);
    }

    fn run_confirmed_reads(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.is_sole_voter() {
            leadership.create_stamp();
        }
        // The leader applies an entry before anyone learns of its commit, so there is no read
        // index to wait for.
        while let Some(read) = leadership.pop_confirmed_read() {
            read(&mut self.machine, leadership.term);
        }
        if leadership.is_round_required() {
            self.raft.ping();
        }
    }
}
