//! One replica whose peers, ticks and syncs the test supplies, for cases that raft-rs leaves to it.

use std::collections::BTreeMap;
use std::io;

use forklog_core::membership::Configuration;
use forklog_env::Pool;
use forklog_simenv::{Simulation, run_test};
use forklog_storage::WalOptions;
use raft::eraftpb::MessageType::{self, *};

use super::*;
use crate::transport::GroupMessage;
use crate::{Channel, Dialer, VersionRange};

const ELECTION_TIMEOUT: Duration = Duration::from_millis(600);
const INCARNATION: u64 = 1;

/// Its output is the command. It merges those that start with `+`.
struct EchoMachine;

impl StateMachine for EchoMachine {
    type Output = Bytes;
    type Files = ();

    fn restore(_: GroupId, _: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        Ok(Self)
    }

    fn apply(&mut self, _: u64, _: u64, command: &Bytes) -> Bytes {
        command.clone()
    }

    fn encode_all_entries(&mut self) -> forklog_core::LazyChanges {
        Box::new(std::iter::empty())
    }

    fn merge_commands<'a>(
        commands: impl Iterator<Item = &'a Bytes>,
    ) -> Option<(Bytes, Vec<usize>)> {
        let commands = Vec::from_iter(commands.take_while(|c| c.starts_with(b"+")).cloned());
        let lengths = commands.iter().map(Bytes::len).collect();
        (commands.len() > 1).then(|| (commands.concat().into(), lengths))
    }

    fn select_output(output: &Bytes, range: std::ops::Range<usize>) -> Bytes {
        output.slice(range)
    }

    fn take_checkpoint(&mut self, _: u64) -> (forklog_core::LazyChanges, ()) {
        (Box::new(std::iter::empty()), ())
    }
}

/// The replica of node 1.
struct Fixture {
    replica: Replica<EchoMachine>,
    context: Context,
}

fn create_message(msg_type: MessageType, index: u64) -> Message {
    Message { msg_type, term: 1, index, ..Message::default() }
}

async fn create_context(environment: Environment) -> Context {
    let pool = Pool::Replication;
    let options = WalOptions {
        directory: "/wal".into(),
        file_size: 1 << 20,
        retained_file_count: 3,
        pool,
        sync_monitor: None,
    };
    let (wal, _) = Wal::open(&environment, options, |_, _| ()).await.unwrap();
    let dialer = Dialer {
        environment: environment.clone(),
        cluster_id: String::new(),
        node_id: 1,
        process: crate::LocalProcess::new(crate::ProcessIdentity::default()).into(),
        versions: VersionRange { min: 1, max: 1 },
        tls: None,
    };
    let events = mpsc::channel(1).0;
    let mut outbox = Outbox::new(dialer, Channel::ShardRaft, pool, events, ELECTION_TIMEOUT);
    outbox.set_addresses([2, 3].map(|peer| (peer, format!("node-{peer}:9094"))).into());
    for peer in [2, 3] {
        outbox.add_peer(peer);
        outbox.mark_verified(peer, 1);
    }
    Context { checkpoint_bytes: 1 << 30, ..Context::new(environment, wal, outbox, INCARNATION) }
}

impl Fixture {
    async fn new(simulation: &Simulation, voters: &[NodeId], learners: &[NodeId]) -> Self {
        let mut context = create_context(simulation.add_host("node-1").start_process()).await;
        let mut stored = StoredGroup::default();
        stored.state.trusted_incarnation = INCARNATION;
        stored.state.configuration = Configuration {
            voters: voters.into(),
            learners: learners.into(),
            ..Default::default()
        };
        let options = ReplicaOptions {
            node_id: 1,
            election_timeout: ELECTION_TIMEOUT,
            boot_time: context.now,
        };
        let restored = RestoredMachine::from_checkpoint(0, None).unwrap();
        let jobs = mpsc::unbounded_channel().0;
        Self { replica: Replica::open(&mut context, options, 0, stored, restored, jobs), context }
    }

    async fn tick(&mut self) {
        tokio::time::sleep(ELECTION_TIMEOUT / TICKS_PER_ELECTION_TIMEOUT).await;
        self.context.now = Instant::now();
        self.context.heartbeat_phase = (self.context.heartbeat_phase + 1) % TICKS_PER_HEARTBEAT;
        self.replica.tick(&mut self.context);
        self.replica.poll(&mut self.context);
    }

    async fn tick_until_campaign(&mut self) {
        while self.replica.raft.raft.state == raft::StateRole::Follower {
            self.tick().await;
        }
    }

    fn complete_sync(&mut self) {
        let sequence = self.context.last_appended_sequence;
        self.replica.handle_wal_sync(&mut self.context, sequence);
        self.replica.poll(&mut self.context);
    }

    fn deliver_message(&mut self, from: NodeId, message: Message) {
        self.replica.handle_message(&mut self.context, from, GroupMessage::Raft(message.into()));
        self.replica.poll(&mut self.context);
    }

    fn answer_heartbeat(&mut self, peer: NodeId, heartbeat: Message) {
        self.deliver_message(peer, Message { msg_type: MsgHeartbeatResponse, ..heartbeat });
    }

    /// Returns the messages of `msg_type` for `peer`, and drops the others.
    async fn take_messages(&mut self, peer: NodeId, msg_type: MessageType) -> Vec<Message> {
        let messages = self.context.outbox.take_frame(peer).await.unwrap().messages.into_iter();
        let select_message = |(_, message)| match message {
            GroupMessage::Raft(message) if message.msg_type == msg_type => Some(*message),
            _ => None,
        };
        messages.filter_map(select_message).collect()
    }

    /// Node 2 votes for it.
    async fn win_election(&mut self) {
        self.tick_until_campaign().await;
        for msg_type in [MsgRequestPreVoteResponse, MsgRequestVoteResponse] {
            self.deliver_message(2, create_message(msg_type, 0));
            self.complete_sync();
        }
    }

    /// For two election timeouts, `peers` acknowledge all entries and heartbeats.
    async fn run_with_followers(&mut self, peers: &[NodeId]) {
        for _ in 0..2 * TICKS_PER_ELECTION_TIMEOUT {
            self.tick().await;
            self.complete_sync();
            for &peer in peers {
                let last_index = self.replica.get_last_position().index;
                self.deliver_message(peer, create_message(MsgAppendResponse, last_index));
                for heartbeat in self.take_messages(peer, MsgHeartbeat).await {
                    self.answer_heartbeat(peer, heartbeat);
                }
            }
        }
    }

    /// Each command is sent in a message of its own.
    fn propose_commands(&mut self, count: usize) {
        for _ in 0..count {
            self.replica.propose("command".into(), oneshot::channel().0);
            self.replica.submit_proposals();
            self.replica.poll(&mut self.context);
        }
    }
}

#[test]
fn each_merged_proposal_gets_its_own_output_after_the_commit() {
    run_test(1, async |simulation| {
        let mut fixture = Fixture::new(&simulation, &[1, 2, 3], &[]).await;
        fixture.win_election().await;
        fixture.run_with_followers(&[2]).await;
        let start_index = fixture.replica.get_last_position().index;
        let commands = ["+a", "+bb", "c", "+d", "+ee", "+f", "+gg"];
        let mut outputs = commands.map(|command| {
            if command == "+f" {
                fixture.replica.propose_checkpoint();
            }
            let (reply, output) = oneshot::channel();
            fixture.replica.propose(command.into(), reply);
            output
        });
        fixture.replica.submit_proposals();
        fixture.replica.poll(&mut fixture.context);
        fixture.complete_sync();
        let entries = fixture.replica.get_log().iter_after(start_index);
        let data = Vec::from_iter(entries.map(|entry| entry.data.clone()));
        assert_eq!(data, ["+a+bb", "c", "+d+ee", "", "+f+gg"]);
        assert!(outputs.iter_mut().all(|output| output.try_recv().is_err()));
        fixture.run_with_followers(&[2]).await;
        assert_eq!(outputs.map(|mut output| output.try_recv().unwrap().unwrap()), commands);
    });
}

#[test]
fn sole_voter_sends_no_entry_before_its_term_is_durable() {
    run_test(1, async |simulation| {
        let mut fixture = Fixture::new(&simulation, &[1], &[2]).await;
        fixture.tick_until_campaign().await;
        fixture.propose_commands(1);
        assert_eq!(fixture.take_messages(2, MsgAppend).await, []);
        fixture.complete_sync();
        assert_ne!(fixture.take_messages(2, MsgAppend).await, []);
    });
}

#[test]
fn closed_connections_start_no_campaign_during_the_lease() {
    run_test(1, async |simulation| {
        let mut fixture = Fixture::new(&simulation, &[1, 2, 3], &[]).await;
        fixture.deliver_message(2, create_message(MsgHeartbeat, 0));
        let lease_end =
            fixture.context.now + fixture.replica.get_lease_duration().get_holder_duration();
        (0..4).for_each(|_| fixture.replica.advance_election(2));
        fixture.tick_until_campaign().await;
        assert!(fixture.context.now > lease_end);
    });
}

#[test]
fn follower_that_lost_a_window_of_appends_gets_one_with_its_first_heartbeat() {
    run_test(1, async |simulation| {
        let mut fixture = Fixture::new(&simulation, &[1, 2, 3], &[]).await;
        fixture.win_election().await;
        fixture.run_with_followers(&[2, 3]).await;
        fixture.propose_commands(200);
        fixture.run_with_followers(&[2]).await;
        assert!(fixture.take_messages(3, MsgAppend).await.len() >= 200);

        fixture.deliver_message(3, create_message(MsgHeartbeatResponse, 0));
        assert_eq!(fixture.take_messages(3, MsgAppend).await.len(), 1);
    });
}

#[test]
fn window_of_a_lagging_follower_opens_only_for_a_heartbeat_that_followed_its_appends() {
    run_test(1, async |simulation| {
        let mut fixture = Fixture::new(&simulation, &[1, 2, 3], &[]).await;
        fixture.win_election().await;
        fixture.run_with_followers(&[2]).await;
        fixture.deliver_message(3, create_message(MsgAppendResponse, 1));
        let earlier_heartbeats = fixture.take_messages(3, MsgHeartbeat).await;
        fixture.propose_commands(200);
        for heartbeat in earlier_heartbeats {
            fixture.answer_heartbeat(3, heartbeat);
        }
        assert_eq!(fixture.take_messages(3, MsgAppend).await.len(), 1);

        fixture.run_with_followers(&[2]).await;
        let later_heartbeat = fixture.take_messages(3, MsgHeartbeat).await.pop().unwrap();
        fixture.answer_heartbeat(3, later_heartbeat);
        assert_eq!(fixture.take_messages(3, MsgAppend).await.len(), 1);
    });
}

#[test]
fn outdated_recovery_does_not_force_a_group_again() {
    run_test(1, async |simulation| {
        let Fixture { replica, context } = &mut Fixture::new(&simulation, &[1, 2, 3], &[]).await;
        assert!(replica.force_sole_voter(context, (1000, 1000), None));
        assert!(!replica.force_sole_voter(context, (1000, 2000), None));
        let summary = replica.get_summary();
        assert_eq!((summary.configuration.version, summary.term), (1000, 1000));
    });
}

#[test]
fn appends_for_a_slow_follower_are_discarded_when_the_log_evicts_their_entries() {
    run_test(1, async |simulation| {
        let mut fixture = Fixture::new(&simulation, &[1, 2, 3], &[]).await;
        // The link gets a send window, which no echo opens.
        fixture.context.outbox.mark_verified(3, u32::MAX);
        fixture.win_election().await;
        fixture.run_with_followers(&[2, 3]).await;
        fixture.replica.propose(vec![0; 100_000].into(), oneshot::channel().0);
        fixture.propose_commands(20);
        let last_position = fixture.replica.get_last_position();
        let run_with_slow_follower = async |fixture: &mut Fixture| {
            for _ in 0..2 * TICKS_PER_ELECTION_TIMEOUT {
                fixture.tick().await;
                fixture.complete_sync();
                fixture.deliver_message(2, create_message(MsgAppendResponse, last_position.index));
                for peer in [2, 3] {
                    for heartbeat in fixture.take_messages(peer, MsgHeartbeat).await {
                        fixture.answer_heartbeat(peer, heartbeat);
                    }
                }
            }
        };
        run_with_slow_follower(&mut fixture).await;
        assert!(fixture.context.outbox.has_queued_appends(3, 0));

        fixture.replica.raft.mut_store().remove_through(last_position);
        run_with_slow_follower(&mut fixture).await;
        assert!(!fixture.context.outbox.has_queued_appends(3, 0));
        let mut snapshot_count = 0;
        for _ in 0..TICKS_PER_ELECTION_TIMEOUT {
            fixture.tick().await;
            for heartbeat in fixture.take_messages(3, MsgHeartbeat).await {
                fixture.answer_heartbeat(3, heartbeat);
                snapshot_count += fixture.take_messages(3, MsgSnapshot).await.len();
            }
        }
        assert!(snapshot_count > 0, "node 3 was not told to install a snapshot");
    });
}
