//! The principals and the resources of the matrix.

use std::cell::Cell;

use forklog_client::Client;
use forklog_client::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_client::protocol::messages::{ApiKey, MetadataRequest, TopicName};
use serde_json::{Value, json};
use uuid::Uuid;

use super::requests::Operands;
use super::rows::Operation;
use super::sender::{Outcome, Sender};
use crate::support::TestCluster;

/// The metadata of the offsets that production's groups have committed.
const PRODUCTION_METADATA: &str = "committed-by-production";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    Anonymous,
    /// Has the grants of `Agent`, and owns nothing.
    OtherAgent,
    /// The credential of `Resource::AgentBranch`.
    Branch,
    /// May read `GrantedTopic`, and owns the fork and the branch.
    Agent,
    /// May do anything with `GrantedTopic`, and with the group and the transactional ID of its name.
    Service,
    Admin,
}

impl Caller {
    pub const ALL: [Self; 6] =
        [Self::Anonymous, Self::OtherAgent, Self::Branch, Self::Agent, Self::Service, Self::Admin];
}

/// Each topic has a production group of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    GrantedTopic,
    OtherTopic,
    /// A fork of `GrantedTopic`.
    Fork,
    /// The fork of `GrantedTopic` in `AgentBranch`, under its name outside the branch.
    BranchFork,
    /// A branch of `Caller::Agent`.
    AgentBranch,
    User,
}

pub struct TestUsers {
    pub admin: Sender,
    /// An administrator whose connection carries only production traffic.
    production: Sender,
    client: Client,
    anonymous: Sender,
    other_agent: Sender,
    agent: Sender,
    service: Sender,
    name_count: Cell<u32>,
}

fn get_token(response: &Value) -> String {
    response.as_object().unwrap().values().next().unwrap()["token"].as_str().unwrap().into()
}

impl TestUsers {
    pub async fn create(cluster: &TestCluster) -> Self {
        let cluster = cluster.nodes.get_description();
        let token = std::fs::read_to_string(cluster.admin_token_file.as_ref().unwrap()).unwrap();
        let admin = Sender::new(cluster, Some(token.trim().into()));
        let client = admin.create_client();
        let create_user = async |name: &str, role: &str, grants: &[&str]| {
            let grants =
                Value::from_iter(grants.iter().map(|&grant| (grant, json!(["granted-*"]))));
            let request = json!({"create_user": {"settings": {"name": name, "role": role, "grants": grants}}});
            let response = client.execute_admin(serde_json::from_value(request).unwrap()).await;
            admin.with_token(Some(get_token(&json!(response.unwrap()))))
        };
        Self {
            production: admin.with_one_connection().await,
            anonymous: admin.with_token(None),
            other_agent: create_user("reviewer", "agent", &["read"]).await,
            agent: create_user("planner", "agent", &["read"]).await,
            service: create_user(
                "router",
                "service",
                &["read", "write", "manage", "groups", "transactional_ids"],
            )
            .await,
            admin,
            client,
            name_count: Cell::new(0),
        }
    }

    /// No name is a part of another.
    fn generate_name(&self, prefix: &str) -> String {
        format!("{prefix}-{:06}", self.name_count.replace(self.name_count.get() + 1))
    }
}

pub struct Fixture<'a> {
    users: &'a TestUsers,
    /// By [`Resource`].
    names: [String; 6],
    topic_ids: Vec<Uuid>,
    branch: Sender,
    production_state: String,
}

impl<'a> Fixture<'a> {
    pub async fn create(users: &'a TestUsers) -> Self {
        let [granted, other, fork, branch, user] = ["granted", "other", "what-if", "storm", "user"]
            .map(|prefix| users.generate_name(prefix));
        for name in [&granted, &other] {
            users
                .client
                .create_topic(name, 1, &[("fork.promote.enable".into(), "true".into())])
                .await
                .unwrap();
            let operands = Operands {
                name: name.clone(),
                group_id: name.clone(),
                new_name: PRODUCTION_METADATA.into(),
                ..Operands::default()
            };
            for key in [ApiKey::Produce, ApiKey::Produce, ApiKey::OffsetCommit] {
                let answer =
                    users.production.send_operation(Operation::Kafka(key), &operands).await;
                assert_eq!(answer.outcome, Outcome::Succeeded, "{}", answer.text);
            }
        }
        let agent = users.agent.with_one_connection().await;
        agent
            .execute_admin(json!({"create_fork": {"name": fork, "parent": granted}}))
            .await
            .unwrap();
        agent
            .execute_admin(
                json!({"append_records": {"name": fork, "records": [{}], "expected_offset": 2}}),
            )
            .await
            .unwrap();
        let created = agent
            .execute_admin(json!({"create_branch": {"name": branch, "topics": [granted]}}))
            .await
            .unwrap();
        users
            .admin
            .execute_admin(json!({"create_user": {"settings": {"name": user, "role": "agent"}}}))
            .await
            .unwrap();
        let names = [granted.clone(), other, fork, format!("{branch}:{granted}"), branch, user];
        let (connection, mut topic_ids) = (users.admin.open_connection().await, Vec::new());
        for name in &names[..4] {
            let topic =
                MetadataRequestTopic::default().with_name(Some(TopicName(name.clone().into())));
            let metadata = connection
                .send(&MetadataRequest::default().with_topics(Some(vec![topic])))
                .await
                .unwrap();
            assert_eq!(metadata.topics[0].error_code, 0, "{name}");
            topic_ids.push(metadata.topics[0].topic_id);
        }
        let mut fixture = Self {
            users,
            names,
            topic_ids,
            branch: users.admin.with_token(Some(get_token(&created))),
            production_state: String::new(),
        };
        fixture.production_state = fixture.describe_production().await;
        fixture
    }

    /// The offsets and the configs of both topics, and the offsets and the members of their groups.
    async fn describe_production(&self) -> String {
        let mut text = String::new();
        for name in &self.names[..2] {
            let operands =
                Operands { name: name.clone(), group_id: name.clone(), ..Operands::default() };
            let keys = [
                ApiKey::DescribeConfigs,
                ApiKey::OffsetFetch,
                ApiKey::DescribeGroups,
                ApiKey::ConsumerGroupDescribe,
            ];
            for operation in
                keys.map(Operation::Kafka).into_iter().chain([Operation::Admin("describe_topic")])
            {
                text += &self.users.production.send_operation(operation, &operands).await.text;
            }
        }
        text
    }

    pub async fn has_production_changed(&self) -> bool {
        self.describe_production().await != self.production_state
    }

    pub async fn drop_resources(self) {
        // The row can have deleted them.
        self.users.client.delete_topics(&self.names[..3]).await;
    }

    pub async fn replace_resources(self) -> Self {
        let users = self.users;
        self.drop_resources().await;
        Self::create(users).await
    }

    pub fn get_sender(&self, caller: Caller) -> &Sender {
        match caller {
            Caller::Anonymous => &self.users.anonymous,
            Caller::OtherAgent => &self.users.other_agent,
            Caller::Branch => &self.branch,
            Caller::Agent => &self.users.agent,
            Caller::Service => &self.users.service,
            Caller::Admin => &self.users.admin,
        }
    }

    /// With `is_group`, `resource` selects the group, and the topic is one that all may read.
    pub fn create_operands(&self, resource: Resource, is_by_id: bool, is_group: bool) -> Operands {
        let name = &self.names[resource as usize];
        Operands {
            name: if is_by_id {
                String::new()
            } else if is_group {
                self.names[0].clone()
            } else {
                name.clone()
            },
            topic_id: if is_by_id { self.topic_ids[resource as usize] } else { Uuid::nil() },
            new_name: self.users.generate_name(if resource == Resource::GrantedTopic {
                "granted-new"
            } else {
                "new"
            }),
            group_id: if is_group { name.clone() } else { String::new() },
        }
    }

    /// The texts that no response to `caller` may contain, unless its request did.
    pub fn list_hidden_texts(&self, caller: Caller, operands: &Operands) -> Vec<String> {
        let [granted, other, fork, _, branch, user] = self.names.each_ref().map(String::as_str);
        let stored_prefix = format!("{branch}:");
        let hidden = match caller {
            Caller::Anonymous => vec![granted, other, fork, branch, user, PRODUCTION_METADATA],
            Caller::OtherAgent => vec![other, fork, branch, user, PRODUCTION_METADATA],
            Caller::Branch => vec![other, fork, user, &stored_prefix, PRODUCTION_METADATA],
            Caller::Agent => vec![other, user, PRODUCTION_METADATA],
            Caller::Service => vec![other, fork, branch, user],
            Caller::Admin => vec![],
        };
        let is_hidden = |text: &&str| !operands.name.contains(text) && operands.group_id != *text;
        hidden.into_iter().filter(is_hidden).chain(["scram-4096:"]).map(String::from).collect()
    }
}
