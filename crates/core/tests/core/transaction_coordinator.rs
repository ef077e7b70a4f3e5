//! A coordinator's state machine, and the commands that reach a participant late.

use std::sync::Arc;

use forklog_core::membership::TERM_AND_VERSION_STEP;
use forklog_core::shard::{
    CoordinatorCommand, CoordinatorState, EndTarget, LogParticipant, MAX_KEY_COUNTS,
    MAX_PARTICIPANT_COUNT, Outcome, Participant, ProducerEpoch, ShardCommand, ShardOutput,
    Transaction, TransactionCommand, TransactionError, TransactionKey, TransactionStatus,
    is_foreign_producer_id,
};
use forklog_core::{LogId, encode};
use forklog_groups::GroupKey;

use crate::cluster::Cluster;

type Reply = Result<CoordinatorState, TransactionError>;

const LAST_EPOCH: i16 = i16::MAX - 1;
const LOG_ID: LogId = LogId { owner_id: 1, partition: 0 };

fn create_key(namespace: &str, name: impl ToString) -> TransactionKey {
    TransactionKey { namespace: namespace.into(), transactional_id: name.to_string() }
}

fn list_logs(count: usize) -> Vec<Participant> {
    let create_log = |partition| LogParticipant {
        log_id: LogId { partition, ..LOG_ID },
        root_id: 1,
        shard_id: 0,
    };
    (0..count as u32).map(create_log).map(Participant::Log).collect()
}

fn get_transaction(state: &CoordinatorState) -> Arc<Transaction> {
    state.latest.as_ref().unwrap().transaction.clone()
}

impl Cluster {
    fn commit_step(&mut self, command: TransactionCommand) -> ShardOutput {
        self.time_ms += 1;
        let command = ShardCommand::Transaction {
            time_ms: 1_800_000_000_000 + self.time_ms,
            command: Box::new(command),
        };
        self.commit_to_shard(0, &command)
    }

    fn coordinate_in(
        &mut self,
        cluster_uid: u64,
        key: &TransactionKey,
        command: CoordinatorCommand,
    ) -> Reply {
        match self.commit_step(TransactionCommand::Coordinate {
            key: key.clone(),
            cluster_uid,
            command,
            has_guards: true,
        }) {
            ShardOutput::Coordinated(state, _) => Ok(*state),
            ShardOutput::TransactionRefused(error) => Err(error),
            output => panic!("a coordinator returned {output:?}"),
        }
    }

    fn coordinate(&mut self, key: &TransactionKey, command: CoordinatorCommand) -> Reply {
        self.coordinate_in(1, key, command)
    }

    fn initialize(
        &mut self,
        key: &TransactionKey,
        expected: Option<ProducerEpoch>,
    ) -> Result<ProducerEpoch, TransactionError> {
        Ok(self
            .coordinate(
                key,
                CoordinatorCommand::Initialize {
                    timeout_ms: 1000,
                    expected,
                    leader_versions: Vec::new(),
                },
            )?
            .producer)
    }

    fn add_logs(&mut self, key: &TransactionKey, producer: ProducerEpoch, count: usize) -> Reply {
        self.coordinate(key, CoordinatorCommand::Add { producer, participants: list_logs(count) })
    }

    fn decide(&mut self, key: &TransactionKey, producer: ProducerEpoch, outcome: Outcome) -> Reply {
        self.coordinate(
            key,
            CoordinatorCommand::Decide { producer, outcome, target: EndTarget::Epoch },
        )
    }
}

#[test]
fn every_end_of_the_last_epoch_takes_a_new_producer_id() {
    for cause in ["timeout", "abort", "successor"] {
        let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
        let producers = std::iter::repeat_with(|| cluster.initialize(key, None).unwrap());
        let last = producers.take(LAST_EPOCH as usize + 1).last().unwrap();
        assert_eq!(last.epoch, LAST_EPOCH);
        let id = get_transaction(&cluster.add_logs(key, last, 1).unwrap()).id;
        match cause {
            "timeout" => drop(cluster.coordinate(key, CoordinatorCommand::Expire { id })),
            "abort" => drop(cluster.decide(key, last, Outcome::Aborted)),
            _ => drop(cluster.initialize(key, None)),
        }
        cluster.restart();
        let state = cluster.coordinate(key, CoordinatorCommand::Expire { id }).unwrap();
        assert!(
            state.producer.epoch == 0 && state.producer.producer_id != last.producer_id,
            "{cause}"
        );
        assert_eq!(
            cluster.shards[0][0].shard.get_transaction_status(key, id),
            TransactionStatus::Decided(Outcome::Aborted)
        );
        let retry = cluster.decide(key, last, Outcome::Aborted).map(|state| state.producer);
        assert_eq!(
            retry,
            if cause == "abort" { Ok(state.producer) } else { Err(TransactionError::Fenced) }
        );
        assert!(cluster.decide(key, last, Outcome::Committed).is_err());
    }
}

#[test]
fn retry_of_an_epoch_bump_gets_its_epoch_unless_another_producer_has_started() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let first = cluster.initialize(key, None).unwrap();
    let second = cluster.initialize(key, Some(first)).unwrap();
    assert_eq!((second.epoch, cluster.initialize(key, Some(first))), (1, Ok(second)));
    cluster.initialize(key, None).unwrap();
    for producer in [first, second] {
        assert_eq!(cluster.initialize(key, Some(producer)), Err(TransactionError::Fenced));
    }
}

#[test]
fn restored_cluster_replaces_the_producer_id_of_its_predecessor() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let old = cluster.initialize(key, None).unwrap();
    let command = CoordinatorCommand::Initialize {
        timeout_ms: 1000,
        expected: None,
        leader_versions: Vec::new(),
    };
    assert_ne!(
        cluster.coordinate_in(2, key, command).unwrap().producer.producer_id,
        old.producer_id
    );
}

#[test]
fn first_epoch_after_a_forced_recovery_takes_a_new_producer_id() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let old = cluster.initialize(key, None).unwrap();
    let command = CoordinatorCommand::Initialize {
        timeout_ms: 1000,
        expected: None,
        leader_versions: Vec::new(),
    };
    let command = TransactionCommand::Coordinate {
        key: key.clone(),
        cluster_uid: 1,
        command,
        has_guards: true,
    };
    let entry = encode(&ShardCommand::Transaction {
        time_ms: 1_800_000_001_000,
        command: Box::new(command),
    });
    let shard = &mut cluster.shards[0][0].shard;
    let has_old_id = [2, 2 + TERM_AND_VERSION_STEP].map(|term| {
        shard.apply(term, &entry, |_| ());
        shard.get_coordinator_state(key).unwrap().producer.producer_id == old.producer_id
    });
    assert_eq!(has_old_id, [true, false]);
}

#[test]
fn transaction_that_is_open_in_a_forced_recovery_can_only_be_aborted() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let producer = cluster.initialize(key, None).unwrap();
    let shard = &mut cluster.shards[0][0].shard;
    let mut is_accepted = |term, command| {
        let (key, time_ms) = (key.clone(), 1_800_000_001_000);
        let command =
            TransactionCommand::Coordinate { key, cluster_uid: 1, command, has_guards: true };
        let entry = encode(&ShardCommand::Transaction { time_ms, command: Box::new(command) });
        matches!(shard.apply(term, &entry, |_| ()), ShardOutput::Coordinated(..))
    };
    let participants =
        vec![Participant::Group(GroupKey { namespace: String::new(), group_id: "group".into() })];
    assert!(is_accepted(2, CoordinatorCommand::Add { producer, participants }));
    let results = [Outcome::Committed, Outcome::Aborted].map(|outcome| {
        let command = CoordinatorCommand::Decide { producer, outcome, target: EndTarget::Epoch };
        is_accepted(2 + TERM_AND_VERSION_STEP, command)
    });
    assert_eq!(results, [false, true]);
}

#[test]
fn only_a_forced_recovery_prevents_later_commits_of_an_epoch() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let producer = cluster.initialize(key, None).unwrap();
    let shard = &mut cluster.shards[0][0].shard;
    let mut apply_command = |term, command| {
        let (key, time_ms) = (key.clone(), 1_800_000_001_000);
        let command =
            TransactionCommand::Coordinate { key, cluster_uid: 1, command, has_guards: true };
        let entry = encode(&ShardCommand::Transaction { time_ms, command: Box::new(command) });
        match shard.apply(term, &entry, |_| ()) {
            ShardOutput::Coordinated(state, _) => Ok(get_transaction(&state).id),
            ShardOutput::TransactionRefused(error) => Err(error),
            output => panic!("a coordinator returned {output:?}"),
        }
    };
    let group = GroupKey { namespace: String::new(), group_id: "group".into() };
    let add = CoordinatorCommand::Add { producer, participants: vec![Participant::Group(group)] };
    let create_commit = |number| CoordinatorCommand::Decide {
        producer,
        outcome: Outcome::Committed,
        target: EndTarget::Number(number),
    };
    // Ordinary elections raise the term by more than the step in total.
    for term in [600, 1200, 1800] {
        let id = apply_command(term, add.clone()).unwrap();
        apply_command(term, create_commit(Some(id.number))).unwrap();
        apply_command(term, CoordinatorCommand::Complete { id }).unwrap();
    }
    let term = 1800 + TERM_AND_VERSION_STEP;
    assert_eq!(apply_command(term, create_commit(None)), Err(TransactionError::Fenced));
    let id = apply_command(term, add).unwrap();
    let result = apply_command(term, create_commit(Some(id.number)));
    assert_eq!(result, Err(TransactionError::Recovered));
}

#[test]
fn repeated_commit_is_fenced_after_a_forced_recovery() {
    for (has_epoch_per_transaction, is_participant_recovered) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
        let producer = cluster.initialize(key, None).unwrap();
        let id = get_transaction(&cluster.add_logs(key, producer, 1).unwrap()).id;
        let target = match has_epoch_per_transaction {
            true => EndTarget::Epoch,
            false => EndTarget::Number(Some(id.number)),
        };
        let command = CoordinatorCommand::Decide { producer, outcome: Outcome::Committed, target };
        for _ in 0..2 {
            cluster.coordinate(key, command.clone()).unwrap();
        }
        if is_participant_recovered {
            cluster.coordinate(key, CoordinatorCommand::RecordRecovery { id }).unwrap();
        }
        cluster.coordinate(key, CoordinatorCommand::Complete { id }).unwrap();
        let command = TransactionCommand::Coordinate {
            key: key.clone(),
            cluster_uid: 1,
            command,
            has_guards: true,
        };
        let time_ms = 1_800_000_001_000;
        let entry = encode(&ShardCommand::Transaction { time_ms, command: Box::new(command) });
        let term = if is_participant_recovered { 2 } else { 2 + TERM_AND_VERSION_STEP };
        let output = cluster.shards[0][0].shard.apply(term, &entry, |_| ());
        assert!(
            matches!(output, ShardOutput::TransactionRefused(TransactionError::Fenced)),
            "{target:?}, is_participant_recovered={is_participant_recovered}: {output:?}"
        );
    }
}

#[test]
fn late_begin_and_end_leave_the_next_transaction_open() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let producer = cluster.initialize(key, None).unwrap();
    let first = get_transaction(&cluster.add_logs(key, producer, 1).unwrap());
    let producer = cluster.decide(key, producer, Outcome::Committed).unwrap().producer;
    assert_eq!(
        get_transaction(&cluster.add_logs(key, producer, 1).unwrap()),
        first,
        "it is not complete"
    );
    cluster.coordinate(key, CoordinatorCommand::Complete { id: first.id }).unwrap();
    let second = get_transaction(&cluster.add_logs(key, producer, 1).unwrap());
    for transaction in [&first, &second, &first] {
        cluster.commit_step(TransactionCommand::Begin {
            transaction: transaction.clone(),
            participants: list_logs(1),
        });
    }
    cluster.commit_step(TransactionCommand::End {
        id: first.id,
        outcome: Outcome::Committed,
        participants: list_logs(1),
    });
    cluster.coordinate(key, CoordinatorCommand::Complete { id: first.id }).unwrap();
    cluster.restart();
    let shard = &cluster.shards[0][1].shard;
    assert_eq!(Vec::from_iter(shard.iter_open_transaction_ids()), [second.id]);
    let statuses = [first.id, second.id].map(|id| shard.get_transaction_status(key, id));
    assert_eq!(statuses, [TransactionStatus::Ended, TransactionStatus::Open]);
}

#[test]
fn limits_refuse_participants_and_change_nothing() {
    let mut cluster = Cluster::new();
    let keys = [("", 0), ("agent-1", 0), ("agent-1", 1), ("agent-2", 0)]
        .map(|(namespace, id)| create_key(namespace, id));
    let producers = keys.each_ref().map(|key| cluster.initialize(key, None).unwrap());
    let mut add_logs =
        |index: usize, count| cluster.add_logs(&keys[index], producers[index], count).map(drop);
    assert_eq!(add_logs(0, MAX_PARTICIPANT_COUNT + 1), Err(TransactionError::TooManyParticipants));
    assert_eq!(add_logs(0, MAX_PARTICIPANT_COUNT), Ok(()));
    assert_eq!(add_logs(1, MAX_PARTICIPANT_COUNT), Ok(()));
    assert_eq!(add_logs(2, 3000), Err(TransactionError::AgentCapacity));
    assert_eq!(add_logs(3, 3000), Ok(()));
    assert_eq!(
        cluster.decide(&keys[2], producers[2], Outcome::Committed),
        Err(TransactionError::NoTransaction)
    );
}

#[test]
fn long_names_count_against_the_participants_of_agents() {
    let (mut cluster, key) = (Cluster::new(), &create_key("agent-1", "x".repeat(1000)));
    let producer = cluster.initialize(key, None).unwrap();
    assert_eq!(cluster.add_logs(key, producer, 2000), Err(TransactionError::AgentCapacity));
    assert!(cluster.add_logs(key, producer, 1000).is_ok());
}

#[test]
fn refused_batch_leaves_only_the_abort_of_its_transaction() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let producer = cluster.initialize(key, None).unwrap();
    let refusal = CoordinatorCommand::RecordRefusal { producer };
    assert_eq!(cluster.coordinate(key, refusal.clone()), Err(TransactionError::NoTransaction));
    cluster.add_logs(key, producer, 1).unwrap();
    cluster.coordinate(key, refusal).unwrap();
    cluster.add_logs(key, producer, 2).unwrap();
    cluster.restart();
    let commit = cluster.decide(key, producer, Outcome::Committed);
    assert_eq!(commit, Err(TransactionError::RefusedBatch));
    assert!(cluster.decide(key, producer, Outcome::Aborted).is_ok());
}

#[test]
fn initialization_replaces_a_producer_id_without_a_tag() {
    let (mut cluster, keys) =
        (Cluster::new(), Vec::from_iter((0..130).map(|id| create_key("", id))));
    let command = CoordinatorCommand::Initialize {
        timeout_ms: 1000,
        expected: None,
        leader_versions: Vec::new(),
    };
    for key in keys.iter().cloned() {
        let command = command.clone();
        cluster.commit_step(TransactionCommand::Coordinate {
            key,
            cluster_uid: 1,
            command,
            has_guards: false,
        });
    }
    for key in &keys {
        assert!(is_foreign_producer_id(cluster.initialize(key, None).unwrap().producer_id, 2));
    }
}

#[test]
fn agent_that_exhausts_its_producer_ids_leaves_some_to_production() {
    let mut cluster = Cluster::new();
    let initialize = |index| cluster.initialize(&create_key("agent-1", index), None).err();
    assert_eq!((0..900).find_map(initialize), Some(TransactionError::NoProducerId));
    assert!(cluster.initialize(&create_key("", "orders"), None).is_ok());
    assert!(cluster.initialize(&create_key("agent-1", 0), None).is_ok(), "it keeps its ID");
    cluster.time_ms += 1000;
    assert!(cluster.initialize(&create_key("agent-1", "next"), None).is_ok());
}

#[test]
fn agent_with_many_ids_evicts_only_its_own_idle_ones() {
    let mut cluster = Cluster::new();
    let keys = [("", "idle"), ("agent-1", "idle"), ("agent-2", "open"), ("agent-2", "idle")]
        .map(|(namespace, id)| create_key(namespace, id));
    let producers = keys.each_ref().map(|key| cluster.initialize(key, None).unwrap());
    cluster.add_logs(&keys[2], producers[2], 1).unwrap();
    for index in 0..MAX_KEY_COUNTS[1] {
        // Each attempt advances the time.
        while let Err(error) = cluster.initialize(&create_key("agent-2", index), None) {
            assert_eq!(error, TransactionError::NoProducerId);
        }
    }
    cluster.restart();
    assert_eq!(cluster.shards[0][1].shard.iter_coordinator_states().count(), 1 + MAX_KEY_COUNTS[1]);
    let errors =
        [0, 1, 2, 3].map(|index| cluster.add_logs(&keys[index], producers[index], 1).err());
    assert_eq!(errors, [None, None, None, Some(TransactionError::UnknownProducer)]);
    assert_eq!(cluster.initialize(&keys[3], Some(producers[3])), Err(TransactionError::Fenced));
    assert_eq!(cluster.initialize(&keys[3], None).map(|producer| producer.epoch), Ok(0));
}

#[test]
fn evicted_producer_starts_an_epoch_below_protocol_7() {
    let expected = Some(ProducerEpoch { producer_id: 1, epoch: 5 });
    let output = Cluster::new().commit_step(TransactionCommand::Coordinate {
        key: create_key("agent-1", "evicted"),
        cluster_uid: 1,
        command: CoordinatorCommand::Initialize {
            timeout_ms: 1000,
            expected,
            leader_versions: Vec::new(),
        },
        has_guards: false,
    });
    assert!(matches!(output, ShardOutput::Coordinated(state, _) if state.producer.epoch == 0));
}

/// Otherwise a delayed batch of the aborted one could enter it, and a delayed `End` would commit that.
#[test]
fn delayed_begin_reopens_no_transaction_after_an_abort() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let producer = cluster.initialize(key, None).unwrap();
    let begin_transaction = |cluster: &mut Cluster, transaction| {
        cluster.commit_step(TransactionCommand::Begin { transaction, participants: list_logs(1) });
    };
    let transactions = [Outcome::Committed, Outcome::Aborted].map(|outcome| {
        let transaction = get_transaction(&cluster.add_logs(key, producer, 1).unwrap());
        let (id, target) = (transaction.id, EndTarget::Number(Some(transaction.id.number)));
        begin_transaction(&mut cluster, transaction.clone());
        cluster.coordinate(key, CoordinatorCommand::Decide { producer, outcome, target }).unwrap();
        cluster.commit_step(TransactionCommand::End { id, outcome, participants: list_logs(1) });
        cluster.coordinate(key, CoordinatorCommand::Complete { id }).unwrap();
        transaction
    });
    cluster.restart();
    for transaction in transactions {
        begin_transaction(&mut cluster, transaction);
        assert_eq!(cluster.shards[0][1].shard.iter_open_transaction_ids().count(), 0);
    }
}

#[test]
fn begin_that_its_abort_has_overtaken_opens_no_transaction() {
    let (mut cluster, key) = (Cluster::new(), &create_key("", "orders"));
    let producer = cluster.initialize(key, None).unwrap();
    for _ in 0..2 {
        let transaction = get_transaction(&cluster.add_logs(key, producer, 1).unwrap());
        let (id, outcome) = (transaction.id, Outcome::Aborted);
        let target = EndTarget::Number(Some(id.number));
        cluster.coordinate(key, CoordinatorCommand::Decide { producer, outcome, target }).unwrap();
        cluster.commit_step(TransactionCommand::End { id, outcome, participants: list_logs(1) });
        cluster.coordinate(key, CoordinatorCommand::Complete { id }).unwrap();
        cluster.restart();
        cluster.commit_step(TransactionCommand::Begin { transaction, participants: list_logs(1) });
        assert_eq!(cluster.shards[0][1].shard.iter_open_transaction_ids().count(), 0);
    }
}
