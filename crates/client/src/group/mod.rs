//! The consumer that shares partitions with the other members of its group.

mod assignor;
mod member;

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_env::Pool;
use futures::future::RemoteHandle;
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::assignor::decode_assignment;
use crate::consumer::Receiver;
use crate::{
    Client, ClientError, ConsumerConfig, ConsumerError, FetchedRecords, Result, StartOffset,
    TopicPartition,
};

#[derive(Clone, Debug)]
pub struct GroupConfig {
    pub group_id: String,
    pub topics: Vec<String>,
    /// Restricts the group to these partitions of each topic; the group leader's value applies.
    /// Default: `None`, all partitions.
    pub partitions: Option<Vec<i32>>,
    /// Where a partition without a committed offset starts. Default: [`StartOffset::Latest`].
    pub initial_offset: StartOffset,
    /// Partitions from this index on were added after the consumer's start, so all their records
    /// are later than [`StartOffset::Latest`]. Default: `None`.
    pub initial_partition_count: Option<usize>,
    /// Default: 45 s.
    pub session_timeout: Duration,
    /// Default: 60 s.
    pub rebalance_timeout: Duration,
    /// Default: 3 s.
    pub heartbeat_interval: Duration,
    /// Positions are also committed before a rebalance and on close. With `None`, only
    /// [`GroupConsumer::commit`] commits. Default: 5 s.
    pub commit_interval: Option<Duration>,
    /// How often the group's leader checks the partition counts. Default: 5 minutes.
    pub metadata_interval: Duration,
    /// How long a join waits for open transactions that have offsets of its partitions. The member
    /// then leaves, and fails with `UnstableOffsetCommit`. Default: `None`, no limit.
    pub stable_offset_timeout: Option<Duration>,
    pub consumer: ConsumerConfig,
}

impl GroupConfig {
    fn select_initial_offset(&self, partition: &TopicPartition) -> StartOffset {
        match (self.initial_offset, self.initial_partition_count) {
            (StartOffset::Latest, Some(count)) if partition.partition as usize >= count => {
                StartOffset::Earliest
            }
            (start, _) => start,
        }
    }

    pub fn new(group_id: &str, topics: Vec<String>) -> Self {
        Self {
            group_id: group_id.into(),
            topics,
            partitions: None,
            initial_offset: StartOffset::Latest,
            initial_partition_count: None,
            session_timeout: Duration::from_secs(45),
            rebalance_timeout: Duration::from_secs(60),
            heartbeat_interval: Duration::from_secs(3),
            commit_interval: Some(Duration::from_secs(5)),
            metadata_interval: Duration::from_secs(300),
            stable_offset_timeout: None,
            consumer: ConsumerConfig::default(),
        }
    }
}

enum Command {
    Commit(oneshot::Sender<Result<()>>),
    Close(oneshot::Sender<Result<()>>),
}

enum Event {
    Assigned(Receiver),
    Revoked,
    Failed(ClientError),
}

/// A member of a classic consumer group, with the range assignor and eager rebalances. It can
/// share a group with Java and librdkafka consumers.
///
/// Delivery is at least once: records count as processed at the next call of `receive`, `commit`
/// or `close`, and a rebalance restarts each partition at its committed offset. A task heartbeats
/// and rebalances whether or not `receive` is called. Dropping the consumer without
/// [`close`](Self::close) leaves its partitions unread until `session_timeout`.
pub struct GroupConsumer {
    commands: mpsc::UnboundedSender<Command>,
    events: mpsc::UnboundedReceiver<Event>,
    receiver: Option<Receiver>,
    assignment_count: u64,
    failure: Option<ClientError>,
    _task: RemoteHandle<()>,
}

impl GroupConsumer {
    /// Starts to join the group.
    pub fn new(client: &Client, config: GroupConfig) -> Self {
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (event_sender, events) = mpsc::unbounded_channel();
        let member = member::Member::new(client.clone(), config, event_sender);
        let task = client
            .get_environment()
            .spawn_with_handle(Pool::Production, member.run(command_receiver));
        Self { commands, events, receiver: None, assignment_count: 0, failure: None, _task: task }
    }

    /// Returns the next records of any assigned partition. After an error without a partition,
    /// every call returns that error. Cancel-safe.
    pub async fn receive(&mut self) -> Result<FetchedRecords, ConsumerError> {
        self.confirm_processing();
        loop {
            self.check_failure().map_err(|error| ConsumerError { partition: None, error })?;
            let receive_item = async { self.receiver.as_mut()?.receive().await };
            tokio::select! {
                biased;
                event = self.events.recv() => self.apply_event(event),
                Some(item) = receive_item => return item,
            }
        }
    }

    /// Waits until this member has an assignment, which can be empty, and its start offsets are
    /// resolved. Returns the position of each assigned partition. Cancel-safe.
    pub async fn wait_for_assignment(&mut self) -> Result<BTreeMap<TopicPartition, i64>> {
        loop {
            self.check_failure()?;
            let progress = self.receiver.as_ref().map(|receiver| receiver.progress.clone());
            let wait_for_positions = async { Some(progress?.wait_for_positions().await) };
            tokio::select! {
                biased;
                event = self.events.recv() => self.apply_event(event),
                Some(positions) = wait_for_positions => return Ok(positions),
            }
        }
    }

    /// Returns how many assignments `receive` and `wait_for_assignment` have seen. When it
    /// changes, offsets can repeat.
    pub fn get_assignment_count(&self) -> u64 {
        self.assignment_count
    }

    /// The partitions of the last assignment, also those that have failed and have no position.
    pub fn get_assigned_partitions(&self) -> &[TopicPartition] {
        self.receiver.as_ref().map_or(&[], |receiver| &receiver.progress.partitions)
    }

    /// Of the records last received, only those below `end_offset` count as processed. Receive no
    /// further records afterwards.
    pub fn limit_processing(&mut self, end_offset: i64) {
        if let Some(receiver) = &mut self.receiver {
            receiver.limit_processing(end_offset);
        }
    }

    /// Commits the positions of the current assignment, with one attempt. While the member joins,
    /// it fails with `RebalanceInProgress` and the join continues.
    pub async fn commit(&mut self) -> Result<()> {
        self.execute_command(Command::Commit).await
    }

    /// Commits, unless `commit_interval` is `None`, and leaves the group.
    pub async fn close(mut self) -> Result<()> {
        self.execute_command(Command::Close).await
    }

    async fn execute_command(
        &mut self,
        build_command: fn(oneshot::Sender<Result<()>>) -> Command,
    ) -> Result<()> {
        self.confirm_processing();
        let (sender, result) = oneshot::channel();
        _ = self.commands.send(build_command(sender));
        result.await.unwrap_or_else(|_| Err(self.failure.clone().unwrap_or(ClientError::Closed)))
    }

    fn confirm_processing(&mut self) {
        if let Some(receiver) = &mut self.receiver {
            receiver.confirm_processing();
        }
    }

    fn check_failure(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn apply_event(&mut self, event: Option<Event>) {
        self.receiver = None;
        match event.unwrap_or(Event::Failed(ClientError::Closed)) {
            Event::Assigned(receiver) => {
                self.receiver = Some(receiver);
                self.assignment_count += 1;
            }
            Event::Revoked => {}
            Event::Failed(error) => self.failure = Some(error),
        }
    }
}
