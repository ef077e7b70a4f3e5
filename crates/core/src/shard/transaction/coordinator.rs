//! A shard as the coordinator of transactional IDs: their producers, participants and decisions.
//!
//! A command decides. Its proposer then writes `Begin` or `End` to the participants, and any later
//! leader repeats `End` until `Complete` is committed.

use std::collections::BTreeSet;
use std::sync::Arc;

use forklog_encoding::wire_format;
use forklog_groups::is_within_share;

use super::{Outcome, Participant, Transaction, TransactionError, TransactionId, TransactionKey};
use crate::membership::TERM_AND_VERSION_STEP;
use crate::shard::producer_ids::{allocate_plain_id, can_tag_ids, has_tag, has_unused_id};
use crate::shard::{Shard, is_foreign_producer_id, tag_producer_id};

/// Partitions and groups together.
pub const MAX_PARTICIPANT_COUNT: usize = 10_000;
/// In one shard: production's, and those of all agents together.
pub const MAX_KEY_COUNTS: [usize; 2] = [4096, 1024];
/// In the unfinished transactions of agents that one shard coordinates.
const MAX_AGENT_PARTICIPANT_COUNT: usize = 16_384;
/// An agent's participant counts once more for each such part of its transactional ID and group ID.
const NAME_BYTES_PER_PARTICIPANT: usize = 128;
/// Kafka's clients expect no higher one.
const MAX_EPOCH: i16 = i16::MAX - 1;

#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProducerEpoch {
    pub producer_id: i64,
    pub epoch: i16,
}

/// How an EndTxn request identifies its transaction.
#[wire_format]
#[derive(Clone, Copy, Debug)]
pub enum EndTarget {
    /// KIP-890: each transaction has its own epoch.
    Epoch = 0,
    /// The transaction's number in the last response on the request's connection.
    Number(Option<u64>) = 1,
}

#[wire_format]
#[derive(Clone, Debug)]
pub enum CoordinatorCommand {
    /// Starts an epoch, and aborts the open transaction. Only `expected` may do so, if it is present.
    Initialize {
        timeout_ms: u32,
        expected: Option<ProducerEpoch>,
        /// See [`CoordinatorState::leader_versions`]. Needs [`crate::Feature::TransactionGuards`].
        #[tag(189)]
        leader_versions: Vec<u32>,
    } = 0,
    /// Starts a transaction unless one is open.
    Add {
        producer: ProducerEpoch,
        participants: Vec<Participant>,
    } = 1,
    Decide {
        producer: ProducerEpoch,
        outcome: Outcome,
        target: EndTarget,
    } = 2,
    /// Aborts the transaction and fences its producer, unless it is decided.
    Expire {
        id: TransactionId,
    } = 3,
    /// All participants have ended the transaction.
    Complete {
        id: TransactionId,
    } = 4,
    /// The open transaction lacks a batch, and must not commit. Needs [`crate::Feature::TransactionGuards`].
    RecordRefusal {
        producer: ProducerEpoch,
    } = 5,
    /// A forced recovery of a participant follows, so the transaction must not commit. If it has
    /// committed, its producer must not get a success. Needs [`crate::Feature::TransactionGuards`].
    RecordRecovery {
        id: TransactionId,
    } = 10,
}

/// See [`super::TransactionCommand::Coordinate`].
#[derive(Clone, Copy)]
pub(super) struct CommandContext {
    pub cluster_uid: u64,
    pub term: u64,
    pub time_ms: i64,
    pub has_guards: bool,
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LatestTransaction {
    pub transaction: Arc<Transaction>,
    /// Empty once it is complete.
    pub participants: Arc<BTreeSet<Participant>>,
    pub outcome: Option<Outcome>,
    #[tag(173)]
    pub has_refused_batch: bool,
    /// The shard's term when it started. It is 0 before protocol 7.
    #[tag(238)]
    start_term: u64,
    #[tag(247)]
    has_recovered_participant: bool,
}

impl LatestTransaction {
    /// What it takes of [`MAX_AGENT_PARTICIPANT_COUNT`]. Each participant stores the transactional ID.
    fn count_agent_participants(&self, counts_names: bool) -> usize {
        if !counts_names {
            return self.participants.len();
        }
        // Groups sort last.
        let group_ids = self.participants.iter().rev().map_while(|participant| match participant {
            Participant::Group(key) => Some(&key.group_id),
            Participant::Log(_) => None,
        });
        let count_name = |name: &String| name.len() / NAME_BYTES_PER_PARTICIPANT;
        self.participants.len() * (1 + count_name(&self.transaction.key.transactional_id))
            + group_ids.map(count_name).sum::<usize>()
    }

    /// Whether its shard, which is in `term`, has had a forced recovery since its start.
    fn precedes_recovery(&self, term: u64) -> bool {
        self.start_term > 0 && term >= self.start_term + TERM_AND_VERSION_STEP
    }

    pub fn is_complete(&self) -> bool {
        self.outcome.is_some() && self.participants.is_empty()
    }

    /// Whether it is decided, and a participant can lack the outcome.
    pub fn is_ending(&self) -> bool {
        self.outcome.is_some() && !self.is_complete()
    }
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CoordinatorState {
    pub producer: ProducerEpoch,
    pub timeout_ms: u32,
    /// All earlier transactions are complete.
    pub latest: Option<LatestTransaction>,
    /// The previous epoch, if its own producer has ended it, and the outcome if EndTxn has. That
    /// producer can have missed the response.
    previous: Option<(ProducerEpoch, Option<Outcome>)>,
    update_time_ms: i64,
    /// The shard's term at the epoch's last command before any forced recovery. It is 0 before protocol 7.
    #[tag(185)]
    epoch_term: u64,
    /// The versions of the shards' leaders at the initialization, if the producer can be kafkajs.
    #[tag(193)]
    pub leader_versions: Vec<u32>,
    /// Set at a split, or at a forced recovery if `epoch_term` is 0. See [`Self::epoch_precedes_recovery`].
    #[tag(360)]
    has_recovered_epoch: bool,
}

impl CoordinatorState {
    /// Whether its shard, which is in `term`, has had a forced recovery since the epoch started. The
    /// lost replicas can then have known another transaction of that epoch.
    fn epoch_precedes_recovery(&self, term: u64) -> bool {
        self.has_recovered_epoch
            || (self.epoch_term > 0 && term >= self.epoch_term + TERM_AND_VERSION_STEP)
    }

    /// Whether a forced recovery can have lost a part of the latest transaction, or a later one. Its
    /// shard is in `term`.
    pub fn may_have_lost_writes(&self, term: u64) -> bool {
        let is_recovered = |latest: &LatestTransaction| {
            latest.has_recovered_participant || latest.precedes_recovery(term)
        };
        self.epoch_precedes_recovery(term) || self.latest.as_ref().is_some_and(is_recovered)
    }

    /// The latest transaction, if it has the current epoch.
    pub fn get_current_transaction(&self) -> Option<&LatestTransaction> {
        self.latest.as_ref().filter(|latest| latest.transaction.get_producer() == self.producer)
    }

    pub fn get_unfinished_transaction(&self) -> Option<&LatestTransaction> {
        self.latest.as_ref().filter(|latest| !latest.is_complete())
    }

    /// That of the last transaction that the current producer has ended.
    pub fn get_last_outcome(&self) -> Option<Outcome> {
        self.get_current_transaction()
            .map_or(self.previous.and_then(|(_, outcome)| outcome), |current| current.outcome)
    }

    /// Has no effect on a decided transaction.
    fn decide_transaction(&mut self, outcome: Outcome) {
        if let Some(latest) = &mut self.latest {
            latest.outcome.get_or_insert(outcome);
        }
    }

    fn check_producer(&self, producer: ProducerEpoch) -> Result<(), TransactionError> {
        if producer == self.producer { Ok(()) } else { Err(TransactionError::Fenced) }
    }

    fn check_decision(
        &self,
        outcome: Outcome,
        target: EndTarget,
        term: u64,
    ) -> Result<(), TransactionError> {
        let Some(current) = self.get_current_transaction() else {
            return match outcome {
                Outcome::Aborted => Ok(()),
                Outcome::Committed => Err(TransactionError::NoTransaction),
            };
        };
        let number = current.transaction.id.number;
        let is_recovered = self.may_have_lost_writes(term);
        match (current.outcome, target) {
            // A forced recovery has lost the transaction.
            (_, EndTarget::Number(Some(seen))) if seen > number => {
                Err(TransactionError::NoTransaction)
            }
            (Some(decided), _) if decided != outcome => Err(TransactionError::OtherOutcome),
            // It is a retry, or the commit of a lost transaction. `Recovered` would report an abort.
            (Some(Outcome::Committed), _) if is_recovered => Err(TransactionError::Fenced),
            (None, EndTarget::Number(seen)) if seen != Some(number) => {
                Err(TransactionError::Unconfirmed { number })
            }
            (None, _) if current.has_refused_batch && outcome == Outcome::Committed => {
                Err(TransactionError::RefusedBatch)
            }
            (None, _) if is_recovered && outcome == Outcome::Committed => {
                Err(TransactionError::Recovered)
            }
            _ => Ok(()),
        }
    }
}

/// What a coordinator knows about one transaction.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Open = 0,
    Decided(Outcome) = 1,
    /// It was complete, and its outcome is forgotten.
    Ended = 2,
}

impl Shard {
    pub fn get_coordinator_state(&self, key: &TransactionKey) -> Option<&CoordinatorState> {
        self.transactions.coordinated.get(key)
    }

    /// Call it before a split, since the child's term does not show its parent's forced recovery.
    pub(in crate::shard) fn mark_recovered_transactions(&mut self, term: u64) {
        let has_recovered_transaction = |state: &CoordinatorState| {
            state.latest.as_ref().is_some_and(|l| l.outcome.is_none() && l.precedes_recovery(term))
        };
        let states = self.iter_coordinator_states().filter(|(_, state)| {
            state.epoch_precedes_recovery(term) || has_recovered_transaction(state)
        });
        self.mark_recovered_epochs(Vec::from_iter(states.map(|(key, _)| key.clone())));
    }

    /// Call it at a forced recovery, which an epoch from before protocol 7 cannot infer from the term.
    pub(in crate::shard) fn mark_epochs_without_term(&mut self) {
        let states = self.iter_coordinator_states().filter(|(key, state)| {
            state.epoch_term == 0 && self.check_key_hash(key.compute_hash()).is_ok()
        });
        self.mark_recovered_epochs(Vec::from_iter(states.map(|(key, _)| key.clone())));
    }

    fn mark_recovered_epochs(&mut self, keys: Vec<TransactionKey>) {
        for key in keys {
            if let Some(state) = self.transactions.coordinated.get_mut(&key) {
                state.has_recovered_epoch = true;
            }
        }
    }

    /// Includes the keys that a split has frozen, and not yet released.
    pub fn iter_coordinator_states(
        &self,
    ) -> impl Iterator<Item = (&TransactionKey, &CoordinatorState)> {
        self.transactions.coordinated.iter()
    }

    pub fn get_transaction_status(
        &self,
        key: &TransactionKey,
        id: TransactionId,
    ) -> TransactionStatus {
        let latest = self.get_coordinator_state(key).and_then(|state| state.latest.as_ref());
        match latest.filter(|latest| latest.transaction.id == id) {
            Some(latest) => {
                latest.outcome.map_or(TransactionStatus::Open, TransactionStatus::Decided)
            }
            None => TransactionStatus::Ended,
        }
    }

    /// Returns the new state. A command that fails changes nothing.
    pub(super) fn apply_coordinator_command(
        &mut self,
        key: TransactionKey,
        command: CoordinatorCommand,
        context: CommandContext,
    ) -> Result<CoordinatorState, TransactionError> {
        let stored = self.get_coordinator_state(&key).cloned();
        let mut state = match (stored, &command) {
            (Some(state), _) => state,
            // A successor can have fenced that producer before the key was evicted.
            (None, CoordinatorCommand::Initialize { expected: Some(_), .. })
                if context.has_guards =>
            {
                return Err(TransactionError::Fenced);
            }
            (None, CoordinatorCommand::Initialize { .. }) => {
                self.check_unused_id(&key, context)?;
                self.make_room_for_key(&key)?;
                let producer = ProducerEpoch { producer_id: -1, epoch: MAX_EPOCH };
                CoordinatorState { producer, ..CoordinatorState::default() }
            }
            (None, _) => return Err(TransactionError::UnknownProducer),
        };
        match command {
            CoordinatorCommand::Initialize { timeout_ms, expected, leader_versions } => {
                if let Some(expected) = expected.filter(|_| state.producer.producer_id >= 0) {
                    if state.previous.is_some_and(|(previous, _)| previous == expected) {
                        return Ok(state);
                    }
                    state.check_producer(expected)?;
                }
                if self.needs_new_id(&state, context) {
                    self.check_unused_id(&key, context)?;
                }
                state.decide_transaction(Outcome::Aborted);
                (state.timeout_ms, state.leader_versions) = (timeout_ms, leader_versions);
                self.advance_epoch(&mut state, expected.map(|producer| (producer, None)), context);
            }
            CoordinatorCommand::Add { producer, participants } => {
                state.check_producer(producer)?;
                // The caller completes that transaction, and repeats the command.
                if state.latest.as_ref().is_some_and(LatestTransaction::is_ending) {
                    return Ok(state);
                }
                self.add_participants(&key, &mut state, participants, context)?;
            }
            CoordinatorCommand::Decide { producer, outcome, target } => {
                if let Some((previous, Some(decided))) = state.previous
                    && previous == producer
                {
                    return match decided {
                        _ if decided != outcome => Err(TransactionError::OtherOutcome),
                        Outcome::Committed if state.may_have_lost_writes(context.term) => {
                            Err(TransactionError::Fenced)
                        }
                        _ => Ok(state),
                    };
                }
                state.check_producer(producer)?;
                state.check_decision(outcome, target, context.term)?;
                state.decide_transaction(outcome);
                if matches!(target, EndTarget::Epoch) {
                    self.advance_epoch(&mut state, Some((producer, Some(outcome))), context);
                }
            }
            CoordinatorCommand::Expire { id } => {
                if self.get_transaction_status(&key, id) == TransactionStatus::Open {
                    state.decide_transaction(Outcome::Aborted);
                    self.advance_epoch(&mut state, None, context);
                }
            }
            CoordinatorCommand::Complete { id } => {
                let latest = state.latest.as_mut();
                if let Some(latest) = latest.filter(|l| l.transaction.id == id && l.is_ending()) {
                    latest.participants = Arc::default();
                }
            }
            CoordinatorCommand::RecordRecovery { id } => {
                if let Some(latest) = state.latest.as_mut().filter(|l| l.transaction.id == id) {
                    latest.has_recovered_participant = true;
                }
            }
            CoordinatorCommand::RecordRefusal { producer } => {
                state.check_producer(producer)?;
                let open = state.latest.as_mut().filter(|latest| latest.outcome.is_none());
                open.ok_or(TransactionError::NoTransaction)?.has_refused_batch = true;
            }
        }
        // Ordinary elections during a long epoch must not add up to the step of a forced recovery.
        if context.has_guards && context.term < state.epoch_term + TERM_AND_VERSION_STEP {
            state.epoch_term = context.term;
        }
        state.update_time_ms = context.time_ms;
        self.transactions.coordinated.insert(key, state.clone());
        Ok(state)
    }

    fn check_unused_id(
        &self,
        key: &TransactionKey,
        CommandContext { time_ms, has_guards, .. }: CommandContext,
    ) -> Result<(), TransactionError> {
        let next_sequence = self.counters.next_producer_sequence;
        (!has_guards || has_unused_id(next_sequence, self.shard_id, time_ms, !key.is_production()))
            .then_some(())
            .ok_or(TransactionError::NoProducerId)
    }

    /// True after the last epoch or a forced recovery, and unless the ID has this cluster's tag.
    fn needs_new_id(
        &self,
        state: &CoordinatorState,
        CommandContext { cluster_uid, term, time_ms, has_guards }: CommandContext,
    ) -> bool {
        let ProducerEpoch { producer_id, epoch } = state.producer;
        let needs_tag = is_foreign_producer_id(producer_id, cluster_uid)
            || (has_guards && !has_tag(producer_id) && can_tag_ids(self.shard_id, time_ms));
        // The lost replicas can have started later epochs.
        let may_be_recovered = has_guards && term >= state.epoch_term + TERM_AND_VERSION_STEP;
        epoch >= MAX_EPOCH || needs_tag || may_be_recovered || state.has_recovered_epoch
    }

    fn advance_epoch(
        &mut self,
        state: &mut CoordinatorState,
        previous: Option<(ProducerEpoch, Option<Outcome>)>,
        context @ CommandContext { cluster_uid, term, time_ms, has_guards }: CommandContext,
    ) {
        state.producer = if self.needs_new_id(state, context) {
            let next_sequence = &mut self.counters.next_producer_sequence;
            let plain_id = allocate_plain_id(next_sequence, self.shard_id, time_ms, has_guards);
            let producer_id = tag_producer_id(plain_id, cluster_uid, has_guards);
            ProducerEpoch { producer_id, epoch: 0 }
        } else {
            ProducerEpoch { epoch: state.producer.epoch + 1, ..state.producer }
        };
        state.previous = previous;
        state.epoch_term = if has_guards { term } else { 0 };
        state.has_recovered_epoch = false;
    }

    fn add_participants(
        &self,
        key: &TransactionKey,
        state: &mut CoordinatorState,
        participants: Vec<Participant>,
        CommandContext { term, time_ms, has_guards, .. }: CommandContext,
    ) -> Result<(), TransactionError> {
        let follows_abort = has_guards
            && state.get_current_transaction().is_some_and(|previous| {
                previous.transaction.follows_abort || previous.outcome == Some(Outcome::Aborted)
            });
        let mut latest = match state.latest.take() {
            Some(open) if open.outcome.is_none() => open,
            complete => {
                // The time keeps a number from repeating after a forced recovery.
                let next_number = complete.map_or(0, |latest| latest.transaction.id.number + 1);
                let number = next_number.max(time_ms.max(0) as u64);
                let transaction = Transaction {
                    id: TransactionId { producer_id: state.producer.producer_id, number },
                    epoch: state.producer.epoch,
                    key: key.clone(),
                    start_time_ms: time_ms,
                    timeout_ms: state.timeout_ms,
                    follows_abort,
                };
                let (transaction, participants) = (Arc::new(transaction), Arc::default());
                LatestTransaction {
                    transaction,
                    participants,
                    outcome: None,
                    has_refused_batch: false,
                    has_recovered_participant: false,
                    start_term: if has_guards { term } else { 0 },
                }
            }
        };
        let previous_count = latest.count_agent_participants(has_guards);
        Arc::make_mut(&mut latest.participants).extend(participants);
        let all = &latest.participants;
        if all.len() > MAX_PARTICIPANT_COUNT {
            return Err(TransactionError::TooManyParticipants);
        }
        if !key.is_production() {
            let added_count = latest.count_agent_participants(has_guards) - previous_count;
            self.check_agent_capacity(key, added_count, has_guards)?;
        } else if all.iter().any(Participant::is_fork) && all.iter().any(Participant::is_topic) {
            return Err(TransactionError::MixedLogs);
        }
        state.latest = Some(latest);
        Ok(())
    }

    /// The states of production, or those of all agents, whichever `key` belongs to.
    fn iter_states_of_class(
        &self,
        key: &TransactionKey,
    ) -> impl Iterator<Item = (&TransactionKey, &CoordinatorState)> + Clone {
        // Production's namespace is the empty string, which sorts first.
        let first_agent_key =
            TransactionKey { namespace: "\0".into(), transactional_id: String::new() };
        match key.is_production() {
            true => self.transactions.coordinated.range(..first_agent_key),
            false => self.transactions.coordinated.range(first_agent_key..),
        }
    }

    fn check_agent_capacity(
        &self,
        key: &TransactionKey,
        added_count: usize,
        counts_names: bool,
    ) -> Result<(), TransactionError> {
        let (mut total_count, mut own_count) = (0, 0);
        for (other, state) in self.iter_states_of_class(key) {
            let count =
                state.latest.as_ref().map_or(0, |l| l.count_agent_participants(counts_names));
            total_count += count;
            own_count += if other.namespace == key.namespace { count } else { 0 };
        }
        let has_capacity = added_count == 0
            || is_within_share(MAX_AGENT_PARTICIPANT_COUNT, (total_count, own_count), added_count);
        has_capacity.then_some(()).ok_or(TransactionError::AgentCapacity)
    }

    /// At the limit, removes the least recently used key without an unfinished transaction. A namespace
    /// with a quarter of the limit replaces its own keys.
    fn make_room_for_key(&mut self, key: &TransactionKey) -> Result<(), TransactionError> {
        let max_count = MAX_KEY_COUNTS[usize::from(!key.is_production())];
        let states = self.iter_states_of_class(key);
        if states.clone().count() < max_count {
            return Ok(());
        }
        let is_own = |other: &TransactionKey| other.namespace == key.namespace;
        let has_share = states.clone().filter(|(other, _)| is_own(other)).count() >= max_count / 4;
        let idle_states = states.filter(|(other, state)| {
            state.get_unfinished_transaction().is_none() && (!has_share || is_own(other))
        });
        let oldest = idle_states.min_by_key(|(_, state)| state.update_time_ms);
        let oldest_key = oldest.ok_or(TransactionError::TooManyKeys)?.0.clone();
        self.transactions.coordinated.remove(&oldest_key);
        Ok(())
    }
}
