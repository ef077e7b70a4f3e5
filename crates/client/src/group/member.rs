//! The task that keeps a group membership: join, sync, heartbeat, commit and leave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::join_group_request::JoinGroupRequestProtocol;
use forklog_kafka::protocol::messages::join_group_response::JoinGroupResponseMember;
use forklog_kafka::protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use forklog_kafka::protocol::messages::{
    HeartbeatRequest, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, SyncGroupRequest,
};
use forklog_kafka::protocol::protocol::StrBytes;
use futures::future::RemoteHandle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Command, Event, GroupConfig, assignor};
use crate::client::{Membership, Retry, commit_offsets, fetch_snapshot};
use crate::consumer::{Progress, start_fetching};
use crate::topic_partition::convert_to_ms;
use crate::{
    Assignment, Client, ClientError, Connection, ConsumerConfig, Result, StartOffset,
    TopicPartition, check_error_code,
};

pub(super) struct Member {
    client: Client,
    config: GroupConfig,
    events: mpsc::UnboundedSender<Event>,
    membership: Membership,
    /// Not shared, because a JoinGroup blocks its connection.
    coordinator: Option<Connection>,
    generation: Option<Generation>,
    /// Those that this member assigned, if it leads the generation.
    partition_counts: BTreeMap<StrBytes, usize>,
    metadata_time: Instant,
    failure_count: u32,
    /// Since when open transactions have delayed the join.
    unstable_time: Option<Instant>,
}

/// The state between two rebalances.
struct Generation {
    progress: Arc<Progress>,
    committed: BTreeMap<TopicPartition, i64>,
    /// The log epochs of the last commit.
    committed_epochs: BTreeMap<TopicPartition, i32>,
    heartbeat_time: Instant,
    commit_time: Option<Instant>,
    fetch_task: Option<RemoteHandle<()>>,
}

impl Member {
    pub fn new(client: Client, config: GroupConfig, events: mpsc::UnboundedSender<Event>) -> Self {
        let membership = Membership::new(&config.group_id);
        Self {
            client,
            config,
            events,
            membership,
            coordinator: None,
            generation: None,
            partition_counts: BTreeMap::new(),
            metadata_time: Instant::now(),
            failure_count: 0,
            unstable_time: None,
        }
    }

    pub async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        loop {
            // A command cancels the current step, which is then repeated.
            let is_joining = self.generation.is_none();
            let command = tokio::select! {
                biased;
                command = receive_command(&mut commands, is_joining) => command,
                result = self.run_step() => match result {
                    Ok(()) => continue,
                    Err(error) => { _ = self.events.send(Event::Failed(error)); return; }
                },
            };
            if self.generation.is_none() {
                // A cancelled JoinGroup would delay every later request on its connection.
                self.coordinator = None;
            }
            match command {
                Some(Command::Commit(result)) => {
                    _ = result.send(self.commit_positions().await);
                    // Otherwise frequent commits would cancel every heartbeat.
                    let is_due = |state: &Generation| state.heartbeat_time <= Instant::now();
                    if self.generation.as_ref().is_some_and(is_due)
                        && let Err(error) = self.run_step().await
                    {
                        _ = self.events.send(Event::Failed(error));
                        return;
                    }
                }
                Some(Command::Close(result)) => {
                    _ = result.send(self.leave_group().await);
                    return;
                }
                None => return,
            }
        }
    }

    /// Returns only final errors.
    async fn run_step(&mut self) -> Result<()> {
        let result = match self.generation {
            Some(_) => self.maintain_membership().await,
            None => self.join_group().await,
        };
        let Err(error) = result else {
            self.failure_count = 0;
            return Ok(());
        };
        match error.get_code() {
            Some(ResponseError::MemberIdRequired) => return Ok(()),
            Some(ResponseError::RebalanceInProgress) => {
                self.stop_fetching();
                if self.config.commit_interval.is_some() {
                    // After a failure, the next owner repeats records, as at-least-once allows.
                    _ = self.commit_positions().await;
                }
                self.generation = None;
            }
            // A commit is out of range if its position is in an earlier log of the name.
            Some(
                code @ (ResponseError::IllegalGeneration
                | ResponseError::UnknownMemberId
                | ResponseError::OffsetOutOfRange),
            ) => {
                self.stop_fetching();
                self.generation = None;
                if code == ResponseError::UnknownMemberId {
                    self.membership = Membership::new(&self.config.group_id);
                }
            }
            Some(code @ ResponseError::UnstableOffsetCommit) if self.is_stable_offset_overdue() => {
                // Otherwise the next member's join would wait for this one.
                _ = self.leave_group().await;
                let group_id = &self.config.group_id;
                let message = format!(
                    "timed out waiting for an open transaction that has offsets of group {group_id}"
                );
                return Err(ClientError::from_code(code, message));
            }
            _ if error.is_unknown_topic() => return Err(error),
            _ if error.is_retriable() => self.forget_coordinator(&error),
            _ => return Err(error),
        }
        sleep(self.client.compute_backoff(self.failure_count)).await;
        self.failure_count = self.failure_count.saturating_add(1);
        Ok(())
    }

    fn stop_fetching(&mut self) {
        if self.generation.as_mut().and_then(|state| state.fetch_task.take()).is_some() {
            _ = self.events.send(Event::Revoked);
        }
    }

    fn forget_coordinator(&mut self, error: &ClientError) {
        self.client.report_coordinator_error(error);
        self.coordinator = None;
    }

    async fn get_coordinator(&mut self) -> Result<Connection> {
        if let Some(connection) = self.coordinator.clone().filter(|entry| !entry.is_closed()) {
            return Ok(connection);
        }
        let address = self.client.find_coordinator(&self.config.group_id).await?;
        Ok(self.coordinator.insert(self.client.open_connection_to(&address).await?).clone())
    }

    fn is_stable_offset_overdue(&self) -> bool {
        let limit = self.unstable_time.zip(self.config.stable_offset_timeout);
        limit.is_some_and(|(time, timeout)| time.elapsed() >= timeout)
    }

    /// Waits for the open transactions that have offsets for `partitions`, since their input is processed.
    /// It sends no heartbeat, so it leaves half of the session for joining again.
    async fn fetch_stable_offsets(
        &mut self,
        coordinator: &Connection,
        partitions: &[TopicPartition],
    ) -> Result<BTreeMap<TopicPartition, i64>> {
        let deadline = Instant::now() + self.config.session_timeout / 2;
        loop {
            match fetch_snapshot(coordinator, &self.config.group_id, Some(partitions), true).await {
                Err(error)
                    if error.get_code() == Some(ResponseError::UnstableOffsetCommit)
                        && Instant::now() < deadline
                        && !self.is_stable_offset_overdue() =>
                {
                    self.unstable_time.get_or_insert_with(Instant::now);
                    sleep(self.client.get_config().max_backoff).await;
                }
                result => return Ok(result?.list_committed()),
            }
        }
    }

    async fn join_group(&mut self) -> Result<()> {
        let coordinator = self.get_coordinator().await?;
        let joined = self.send_join(&coordinator).await?;
        let partitions = self.send_sync(&coordinator, joined).await?;
        let committed = self.fetch_stable_offsets(&coordinator, &partitions).await?;
        self.unstable_time = None;

        let assignments = partitions.into_iter().map(|partition| {
            let start = committed.get(&partition).copied().map(StartOffset::Offset);
            let start = start.unwrap_or(self.config.select_initial_offset(&partition));
            Assignment::new(partition, start)
        });
        // The group leader can have newer metadata, and it rebalances if a partition no longer exists.
        let config = ConsumerConfig { waits_for_partitions: true, ..self.config.consumer.clone() };
        let (receiver, fetch_task) = start_fetching(&self.client, config, assignments.collect());
        let now = Instant::now();
        self.generation = Some(Generation {
            progress: receiver.progress.clone(),
            committed,
            committed_epochs: BTreeMap::new(),
            heartbeat_time: now + self.config.heartbeat_interval,
            commit_time: self.config.commit_interval.map(|interval| now + interval),
            fetch_task: Some(fetch_task),
        });
        _ = self.events.send(Event::Assigned(receiver));
        Ok(())
    }

    async fn send_join(&mut self, coordinator: &Connection) -> Result<JoinGroupResponse> {
        let protocol = JoinGroupRequestProtocol::default()
            .with_name(assignor::PROTOCOL_NAME)
            .with_metadata(assignor::encode_subscription(&self.config.topics)?);
        let request = JoinGroupRequest::default()
            .with_group_id(self.membership.group_id.clone())
            .with_member_id(self.membership.member_id.clone())
            .with_session_timeout_ms(convert_to_ms(self.config.session_timeout))
            .with_rebalance_timeout_ms(convert_to_ms(self.config.rebalance_timeout))
            .with_protocol_type(assignor::PROTOCOL_TYPE)
            .with_protocols(vec![protocol]);
        let response =
            coordinator.send_with_timeout(&request, self.get_rebalance_timeout()).await?;
        if !response.member_id.is_empty() {
            self.membership.member_id = response.member_id.clone();
        }
        check_error_code(response.error_code, None)?;
        self.membership.generation_id = response.generation_id;
        Ok(response)
    }

    async fn send_sync(
        &mut self,
        coordinator: &Connection,
        joined: JoinGroupResponse,
    ) -> Result<Vec<TopicPartition>> {
        let request = SyncGroupRequest::default()
            .with_group_id(self.membership.group_id.clone())
            .with_member_id(self.membership.member_id.clone())
            .with_generation_id(self.membership.generation_id)
            .with_protocol_type(Some(assignor::PROTOCOL_TYPE))
            .with_protocol_name(Some(assignor::PROTOCOL_NAME))
            .with_assignments(self.assign_partitions(joined.members).await?);
        let response =
            coordinator.send_with_timeout(&request, self.get_rebalance_timeout()).await?;
        check_error_code(response.error_code, None)?;
        assignor::decode_assignment(response.assignment)
    }

    fn get_rebalance_timeout(&self) -> std::time::Duration {
        self.config.rebalance_timeout + self.client.get_config().request_timeout
    }

    /// Only the group leader is given `members`.
    async fn assign_partitions(
        &mut self,
        members: Vec<JoinGroupResponseMember>,
    ) -> Result<Vec<SyncGroupRequestAssignment>> {
        self.partition_counts.clear();
        self.metadata_time = Instant::now() + self.config.metadata_interval;
        let mut subscriptions = BTreeMap::new();
        for member in members {
            subscriptions.insert(member.member_id, assignor::decode_subscription(member.metadata)?);
        }
        let topics: BTreeSet<StrBytes> = subscriptions.values().flatten().cloned().collect();
        let mut partitions_by_topic = BTreeMap::new();
        for topic in topics {
            let is_subscribed = self.config.topics.iter().any(|name| topic == **name);
            self.client.invalidate_topic_metadata(&topic);
            let partition_count = match self.client.get_topic_metadata(&topic).await {
                Err(error) if error.is_unknown_topic() && !is_subscribed => continue,
                metadata => metadata?.partitions.len() as i32,
            };
            self.partition_counts.insert(topic.clone(), partition_count as usize);
            let filter = self.config.partitions.as_ref();
            let partitions = (0..partition_count)
                .filter(|partition| filter.is_none_or(|allowed| allowed.contains(partition)));
            partitions_by_topic.insert(topic, partitions.collect());
        }
        let assignments = assignor::assign_ranges(&subscriptions, &partitions_by_topic).into_iter();
        assignments
            .map(|(member_id, partitions)| {
                let entry = SyncGroupRequestAssignment::default().with_member_id(member_id);
                Ok(entry.with_assignment(assignor::encode_assignment(&partitions)?))
            })
            .collect()
    }

    /// Waits for the next heartbeat or commit and sends it. A failed heartbeat stays due.
    async fn maintain_membership(&mut self) -> Result<()> {
        let Some(generation) = &mut self.generation else { return Ok(()) };
        if let Some(time) = generation.commit_time.filter(|time| *time < generation.heartbeat_time)
        {
            sleep_until(time).await;
            generation.commit_time =
                self.config.commit_interval.map(|delay| Instant::now() + delay);
            return match self.commit_positions().await {
                // The partition's fetcher reports a deleted topic.
                Err(error) if error.is_unknown_topic() => Ok(()),
                result => result,
            };
        }
        sleep_until(generation.heartbeat_time).await;
        let request = HeartbeatRequest::default()
            .with_group_id(self.membership.group_id.clone())
            .with_member_id(self.membership.member_id.clone())
            .with_generation_id(self.membership.generation_id);
        check_error_code(self.get_coordinator().await?.send(&request).await?.error_code, None)?;
        if let Some(generation) = &mut self.generation {
            generation.heartbeat_time = Instant::now() + self.config.heartbeat_interval;
        }
        self.check_partition_counts().await
    }

    /// Starts a rebalance if a topic has another partition count than this member assigned.
    async fn check_partition_counts(&mut self) -> Result<()> {
        if Instant::now() < self.metadata_time {
            return Ok(());
        }
        self.metadata_time = Instant::now() + self.config.metadata_interval;
        for (topic, &partition_count) in &self.partition_counts {
            let refresh = self.client.refresh_topic_metadata(topic);
            if let Ok(Ok(metadata)) = timeout(self.config.heartbeat_interval, refresh).await
                && metadata.partitions.len() != partition_count
            {
                let message = format!("the partition count of {topic} has changed");
                return Err(ClientError::from_code(ResponseError::RebalanceInProgress, message));
            }
        }
        Ok(())
    }

    /// Commits the positions that differ from their committed offsets.
    async fn commit_positions(&mut self) -> Result<()> {
        let generation = self.generation.as_ref().ok_or_else(create_no_assignment_error)?;
        let epochs = generation.progress.get_log_epochs();
        let mut offsets = generation.progress.get_positions();
        offsets.retain(|partition, offset| {
            generation.committed.get(partition) != Some(offset)
                || generation.committed_epochs.get(partition) != epochs.get(partition)
        });
        if offsets.is_empty() {
            return Ok(());
        }
        let coordinator = self.get_coordinator().await?;
        commit_offsets(&coordinator, &self.membership, &offsets, &epochs).await.inspect_err(
            |error| {
                if error.is_retriable() {
                    self.forget_coordinator(error);
                }
            },
        )?;
        if let Some(generation) = &mut self.generation {
            generation.committed.append(&mut offsets);
            generation.committed_epochs = epochs;
        }
        Ok(())
    }

    async fn leave_group(&mut self) -> Result<()> {
        self.stop_fetching();
        let client = self.client.clone();
        let mut retry = Retry::new(&client).without_unknown_topic_retries();
        let mut result = Ok(());
        while result.is_ok() && self.generation.is_some() && self.config.commit_interval.is_some() {
            let Err(error) = self.commit_positions().await else { break };
            result = retry.back_off(error).await;
        }
        // If this fails, the session timeout removes the member.
        while !self.membership.member_id.is_empty()
            && let Err(error) = self.send_leave().await
        {
            self.forget_coordinator(&error);
            if retry.back_off(error).await.is_err() {
                break;
            }
        }
        result
    }

    async fn send_leave(&mut self) -> Result<()> {
        let request = LeaveGroupRequest::default()
            .with_group_id(self.membership.group_id.clone())
            .with_member_id(self.membership.member_id.clone());
        check_error_code(self.get_coordinator().await?.send(&request).await?.error_code, None)
    }
}

/// Refuses commits while `is_joining`, without returning: a cancelled join can leave a member ID
/// in the group, for which the next rebalance waits.
async fn receive_command(
    commands: &mut mpsc::UnboundedReceiver<Command>,
    is_joining: bool,
) -> Option<Command> {
    loop {
        match commands.recv().await? {
            Command::Commit(result) if is_joining => {
                _ = result.send(Err(create_no_assignment_error()));
            }
            command => return Some(command),
        }
    }
}

fn create_no_assignment_error() -> ClientError {
    let message = "the consumer has no assignment to commit".into();
    ClientError::from_code(ResponseError::RebalanceInProgress, message)
}
