//! Members of the consumer protocol (KIP-848) join and leave while the cluster fails.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use forklog_client::check_error_code;
use forklog_client::protocol::ResponseError;
use forklog_client::protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use forklog_client::protocol::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse, GroupId,
};
use forklog_simulator::{
    ClusterSettings, Fault, FaultSettings, Nemesis, RECOVERY_TIMEOUT, wait_until,
};
use futures::future::try_join_all;
use rand::Rng;
use tokio::time::sleep;

use crate::scenario::*;

const GROUP: &str = "billing";
const WIDE_TOPIC: &str = "shipments";
const PARTITION_COUNT: usize = 12;
const MEMBER_COUNT: usize = 3;
/// Longer than the run, so that a member that is fenced or forgotten shows a bug.
const SESSION_TIMEOUT_MS: i32 = 1_800_000;

struct Group<'a> {
    scenario: &'a Scenario,
    /// The member that consumes each partition of the topic and of the fork, by its own state.
    owners: RefCell<BTreeMap<(&'static str, i32), String>>,
    is_churning: Cell<bool>,
    grant_count: Cell<usize>,
}

impl Group<'_> {
    /// Retries until a coordinator gives a final answer.
    async fn send_heartbeat(
        &self,
        request: &ConsumerGroupHeartbeatRequest,
    ) -> Result<ConsumerGroupHeartbeatResponse> {
        let attempt = |connection: forklog_client::Connection| async move {
            let response = connection.send(request).await?;
            match check_error_code(response.error_code, None) {
                Err(error) if error.is_retriable() => Err(error),
                _ => Ok(response),
            }
        };
        let client = &self.scenario.client;
        wait_until(RECOVERY_TIMEOUT, async || {
            Ok(client.retry_on_coordinator(GROUP, attempt).await?)
        })
        .await
    }

    fn set_owned(&self, topic: &'static str, member_id: &str, indexes: &[i32]) -> Result<()> {
        let mut owners = self.owners.borrow_mut();
        let previous: BTreeSet<_> =
            owners.extract_if(.., |_, owner| owner == member_id).map(|(key, _)| key).collect();
        for &index in indexes {
            if let Some(owner) = owners.insert((topic, index), member_id.to_owned()) {
                bail!("{member_id} was assigned partition {index} of {topic}, which {owner} owns");
            }
            self.grant_count
                .update(|count| count + usize::from(!previous.contains(&(topic, index))));
        }
        Ok(())
    }

    /// Leaves after `heartbeat_count` heartbeats, unless the churn has ended.
    async fn run_member(
        &self,
        topic: &'static str,
        member_id: &str,
        heartbeat_count: u32,
    ) -> Result<()> {
        let mut request = ConsumerGroupHeartbeatRequest::default()
            .with_group_id(GroupId(GROUP.into()))
            .with_member_id(member_id.to_owned().into())
            .with_rebalance_timeout_ms(SESSION_TIMEOUT_MS)
            .with_subscribed_topic_names(Some(vec![create_topic_name(topic)]));
        for _ in (0..).take_while(|&count| count < heartbeat_count || !self.is_churning.get()) {
            let response = self.send_heartbeat(&request).await?;
            ensure!(response.error_code == 0, "{member_id} got {response:?}");
            ensure!(response.member_epoch >= request.member_epoch, "{member_id} got {response:?}");
            request.member_epoch = response.member_epoch;
            request.rebalance_timeout_ms = -1;
            if let Some(assignment) = response.assignment {
                let topics = assignment.topic_partitions;
                let indexes = topics.first().map_or(&[][..], |topic| &topic.partitions);
                self.set_owned(topic, member_id, indexes)?;
                let owned = topics.into_iter().map(|topic| {
                    TopicPartitions::default()
                        .with_topic_id(topic.topic_id)
                        .with_partitions(topic.partitions)
                });
                request.topic_partitions = Some(owned.collect());
            }
            sleep(Duration::from_millis(response.heartbeat_interval_ms.try_into()?)).await;
        }
        self.set_owned(topic, member_id, &[])?;
        let error_code = self.send_heartbeat(&request.with_member_epoch(-1)).await?.error_code;
        // The response to an earlier attempt may have been lost.
        ensure!([0, ResponseError::UnknownMemberId.code()].contains(&error_code));
        Ok(())
    }

    async fn run_successive_members(&self, topic: &'static str, index: usize) -> Result<()> {
        let mut random = self.scenario.cluster.simulation.create_random_generator();
        for incarnation in 0.. {
            let member_id = format!("{topic}-{index}-{incarnation}");
            self.run_member(topic, &member_id, random.random_range(1..30)).await?;
        }
        Ok(())
    }

    fn check_balance(&self) -> Result<()> {
        let mut loads = BTreeMap::<String, usize>::new();
        self.owners.borrow().values().for_each(|id| *loads.entry(id.clone()).or_default() += 1);
        let expected = [PARTITION_COUNT / MEMBER_COUNT; 2 * MEMBER_COUNT];
        ensure!(loads.values().eq(&expected), "the assignment is {loads:?}");
        Ok(())
    }
}

#[test]
fn faults_neither_fence_a_member_nor_give_a_partition_two_owners() {
    let mut settings = ClusterSettings::default();
    settings.node_config.group_consumer_heartbeat_interval_ms = 200;
    settings.node_config.group_consumer_session_timeout_ms = SESSION_TIMEOUT_MS as u64;
    let faults = FaultSettings {
        enabled_faults: Fault::list_all().collect(),
        injection_duration: Duration::from_secs(40),
        max_interval_ms: 3000,
        max_fault_duration_ms: 3000,
        node_lane_count: 1,
    };
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(WIDE_TOPIC, PARTITION_COUNT as i32, &[]).await?;
        scenario.create_fork(FORK, WIDE_TOPIC).await?;
        let group = &Group {
            scenario,
            owners: RefCell::default(),
            is_churning: Cell::new(true),
            grant_count: Cell::new(0),
        };
        let members = [WIDE_TOPIC, FORK].into_iter().flat_map(|topic| {
            (0..MEMBER_COUNT).map(move |index| group.run_successive_members(topic, index))
        });
        let inject_faults = async {
            Nemesis::new(&scenario.cluster, &faults).inject_faults().await?;
            group.is_churning.set(false);
            wait_until(RECOVERY_TIMEOUT, async || group.check_balance()).await
        };
        tokio::select! {
            biased;
            result = try_join_all(members) => result.map(drop)?,
            result = inject_faults => result?,
        }
        ensure!(group.grant_count.get() > 4 * PARTITION_COUNT, "partitions hardly moved");
        Ok(())
    });
}
