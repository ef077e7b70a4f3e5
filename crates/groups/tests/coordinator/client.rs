//! A consumer of group `GROUP_ID` that calls the coordinator directly.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use forklog_env::{Environment, Pool};
use forklog_groups::{ConnectionFlags, ConsumerSettings, Coordinator, RequestContext, SendOrigin};
use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::describe_groups_response::DescribedGroup;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, StrBytes};
use tokio::time::Instant;

use crate::backend::FakeBackend;

pub const GROUP_ID: GroupId = GroupId(StrBytes::from_static_str("billing"));
pub const SESSION_TIMEOUT_MS: u64 = 10_000;
pub const REBALANCE_TIMEOUT_MS: u64 = 30_000;

pub type KafkaResult<T> = Result<T, ResponseError>;

pub fn check_code(error_code: i16) -> KafkaResult<()> {
    error_code.err().map_or(Ok(()), Err)
}

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

pub fn create_origin(connection_id: u64) -> SendOrigin {
    SendOrigin { connection_id, min_send_instant: Instant::now(), is_abandoned: false }
}

pub fn encode_payload(payload: &impl Encodable) -> Bytes {
    let mut buffer = BytesMut::new();
    buffer.put_i16(3);
    payload.encode(&mut buffer, 3).unwrap();
    buffer.freeze()
}

#[derive(Clone)]
pub struct Client {
    pub backend: FakeBackend,
    pub coordinator: Arc<Coordinator<FakeBackend>>,
    pub namespace: &'static str,
    pub topics: Vec<&'static str>,
    pub protocols: Vec<&'static str>,
    pub user_data: Option<Bytes>,
    pub instance_id: Option<StrBytes>,
    pub join_version: i16,
    /// The latest successful response, which holds the member ID and the generation.
    pub joined: JoinGroupResponse,
    pub connection_flags: Arc<ConnectionFlags>,
    /// Set if its requests are delayed.
    pub delayed_origin: Option<SendOrigin>,
    pub retries_refusals: bool,
}

impl Client {
    /// Starts a coordinator with the topics `orders` and `sensors`, and the forks `fork-a`, `fork-b`.
    pub fn start_coordinator(pool: Pool) -> Self {
        let backend = FakeBackend::new();
        for (id, name) in (1..).zip(["orders", "sensors", "fork-a", "fork-b"]) {
            backend.create_topic(name, id, name.starts_with("fork"));
        }
        let environment = Environment {
            runtime: Arc::new(backend.clone()),
            ..forklog_env::system::create_client_environment()
        };
        let settings = ConsumerSettings {
            heartbeat_interval: Duration::from_secs(3),
            session_timeout: Duration::from_millis(SESSION_TIMEOUT_MS),
        };
        Self {
            coordinator: Coordinator::new(environment, pool, settings, backend.clone()),
            backend,
            namespace: if pool == Pool::Fork { "agent-1" } else { "" },
            topics: vec!["orders"],
            protocols: vec!["range"],
            user_data: None,
            instance_id: None,
            join_version: 9,
            joined: JoinGroupResponse::default(),
            delayed_origin: None,
            retries_refusals: true,
            connection_flags: Arc::default(),
        }
    }

    pub fn start_production() -> Self {
        Self::start_coordinator(Pool::Production)
    }

    /// A client of the same coordinator that has not joined.
    pub fn create_peer(&self, topics: &[&'static str]) -> Self {
        Self {
            topics: topics.to_vec(),
            instance_id: None,
            joined: Default::default(),
            connection_flags: Arc::default(),
            ..self.clone()
        }
    }

    pub fn with_instance_id(self, instance_id: &'static str) -> Self {
        Self { instance_id: Some(instance_id.into()), ..self }
    }

    pub fn create_context(&self, version: i16) -> RequestContext {
        RequestContext {
            principal: (),
            namespace: self.namespace.to_owned(),
            owner: self.namespace.split('/').next().unwrap().to_owned(),
            client_id: "client".to_owned(),
            client_host: "/127.0.0.1".to_owned(),
            version,
            connection_flags: self.connection_flags.clone(),
            retries_refusals: self.retries_refusals,
            origin: self.delayed_origin.unwrap_or(create_origin(0)),
        }
    }

    pub fn create_join_request(&self) -> JoinGroupRequest {
        let subscription = ConsumerProtocolSubscription::default()
            .with_topics(self.topics.iter().map(|name| (*name).into()).collect())
            .with_user_data(self.user_data.clone());
        let protocols = self.protocols.iter().map(|name| {
            JoinGroupRequestProtocol::default()
                .with_name((*name).into())
                .with_metadata(encode_payload(&subscription))
        });
        JoinGroupRequest::default()
            .with_group_id(GROUP_ID)
            .with_session_timeout_ms(SESSION_TIMEOUT_MS as i32)
            .with_rebalance_timeout_ms(REBALANCE_TIMEOUT_MS as i32)
            .with_member_id(self.joined.member_id.clone())
            .with_group_instance_id(self.instance_id.clone())
            .with_protocol_type("consumer".into())
            .with_protocols(protocols.collect())
    }

    pub async fn send_join(&self, request: JoinGroupRequest) -> JoinGroupResponse {
        self.coordinator.join_group(&self.create_context(self.join_version), request).await
    }

    /// Handles MEMBER_ID_REQUIRED, and forgets the member ID after UNKNOWN_MEMBER_ID.
    pub async fn join_group(&mut self) -> KafkaResult<()> {
        loop {
            let response = self.send_join(self.create_join_request()).await;
            let result = check_code(response.error_code);
            match result {
                Ok(()) | Err(ResponseError::MemberIdRequired) => self.joined = response,
                Err(ResponseError::UnknownMemberId) => self.joined = Default::default(),
                Err(_) => {}
            }
            if result != Err(ResponseError::MemberIdRequired) {
                return result;
            }
        }
    }

    /// A leader assigns to each member the bytes of its member ID.
    pub fn create_sync_request(&self) -> SyncGroupRequest {
        let assignments = self.joined.members.iter().map(|member| {
            SyncGroupRequestAssignment::default()
                .with_member_id(member.member_id.clone())
                .with_assignment(member.member_id.clone().into())
        });
        SyncGroupRequest::default()
            .with_group_id(GROUP_ID)
            .with_generation_id(self.joined.generation_id)
            .with_member_id(self.joined.member_id.clone())
            .with_group_instance_id(self.instance_id.clone())
            .with_assignments(assignments.collect())
    }

    pub async fn send_sync(&self, request: SyncGroupRequest) -> KafkaResult<Bytes> {
        let response = self.coordinator.sync_group(&self.create_context(5), request).await;
        check_code(response.error_code).map(|()| response.assignment)
    }

    pub async fn sync_group(&self) -> KafkaResult<Bytes> {
        self.send_sync(self.create_sync_request()).await
    }

    pub fn create_heartbeat_request(&self) -> HeartbeatRequest {
        HeartbeatRequest::default()
            .with_group_id(GROUP_ID)
            .with_generation_id(self.joined.generation_id)
            .with_member_id(self.joined.member_id.clone())
            .with_group_instance_id(self.instance_id.clone())
    }

    pub async fn send_heartbeat(&self) -> KafkaResult<()> {
        let request = self.create_heartbeat_request();
        check_code(self.coordinator.heartbeat(&self.create_context(4), request).await.error_code)
    }

    /// Sends a heartbeat every second, and returns the last result.
    pub async fn send_heartbeats(&self, duration_ms: u64) -> KafkaResult<()> {
        let mut result = Ok(());
        for _ in 0..duration_ms / 1000 {
            sleep_ms(1000).await;
            result = self.send_heartbeat().await;
        }
        result
    }

    pub fn create_leave_request(&self) -> LeaveGroupRequest {
        let member = MemberIdentity::default()
            .with_member_id(self.joined.member_id.clone())
            .with_group_instance_id(self.instance_id.clone());
        LeaveGroupRequest::default()
            .with_group_id(GROUP_ID)
            .with_member_id(self.joined.member_id.clone())
            .with_members(vec![member])
    }

    pub async fn leave_group(&self) -> KafkaResult<()> {
        let response = self
            .coordinator
            .leave_group(&self.create_context(5), self.create_leave_request())
            .await;
        check_code(response.error_code).and_then(|()| check_code(response.members[0].error_code))
    }

    pub fn create_commit_request(&self, topic: &'static str, offset: i64) -> OffsetCommitRequest {
        let partition = OffsetCommitRequestPartition::default()
            .with_committed_offset(offset)
            .with_committed_leader_epoch(3)
            .with_committed_metadata(Some("metadata".into()));
        let topic = OffsetCommitRequestTopic::default()
            .with_name(TopicName(topic.into()))
            .with_partitions(vec![partition]);
        OffsetCommitRequest::default()
            .with_group_id(GROUP_ID)
            .with_generation_id_or_member_epoch(self.joined.generation_id)
            .with_member_id(self.joined.member_id.clone())
            .with_group_instance_id(self.instance_id.clone())
            .with_topics(vec![topic])
    }

    pub async fn send_commit(&self, request: OffsetCommitRequest) -> Vec<KafkaResult<()>> {
        let response = self.coordinator.commit_offsets(&self.create_context(9), request).await;
        let partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
        partitions.map(|partition| check_code(partition.error_code)).collect()
    }

    /// Commits partition 0.
    pub async fn commit_offset(&self, topic: &'static str, offset: i64) -> KafkaResult<()> {
        self.send_commit(self.create_commit_request(topic, offset)).await[0]
    }

    pub fn create_fetch_request(&self, topic: &'static str) -> OffsetFetchRequest {
        let topic = OffsetFetchRequestTopic::default()
            .with_name(TopicName(topic.into()))
            .with_partition_indexes(vec![0]);
        OffsetFetchRequest::default().with_group_id(GROUP_ID).with_topics(Some(vec![topic]))
    }

    pub async fn fetch_offset(&self, topic: &'static str) -> KafkaResult<i64> {
        let response = self
            .coordinator
            .fetch_offsets(&self.create_context(7), self.create_fetch_request(topic))
            .await;
        check_code(response.error_code).map(|()| response.topics[0].partitions[0].committed_offset)
    }

    pub async fn describe_group(&self) -> DescribedGroup {
        let request = DescribeGroupsRequest::default().with_groups(vec![GROUP_ID]);
        self.coordinator.describe_groups(&self.create_context(5), request).await.groups.remove(0)
    }
}

/// Joins `clients` concurrently. In an empty scope the first one becomes the leader.
pub async fn join_clients(clients: &mut [&mut Client]) {
    for result in join_all(clients.iter_mut().map(|client| client.join_group())).await {
        result.unwrap();
    }
}

/// Completes a rebalance, and checks that each client receives its own assignment.
pub async fn rebalance_clients(clients: &mut [&mut Client]) {
    join_clients(clients).await;
    let assignments = join_all(clients.iter().map(|client| client.sync_group())).await;
    for (client, assignment) in clients.iter().zip(assignments) {
        assert_eq!(assignment.unwrap(), client.joined.member_id.as_bytes());
    }
}

/// A leader and a follower of `orders` in generation 1.
pub async fn start_stable_pair() -> (Client, Client) {
    let mut leader = Client::start_production();
    let mut follower = leader.clone();
    rebalance_clients(&mut [&mut leader, &mut follower]).await;
    (leader, follower)
}
