//! Writes and checks topics, forks, branches and users that use every kind of stored state.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use forklog_api::{AdminErrorKind, ForkMode};
use forklog_client::{ForkOptions, GroupConsumer, ProducerIdentity, TopicPartition};
use serde_json::{Value, json};

use super::groups::describe_groups;
use super::protocol_6::PENDING_TOPIC;
use crate::scenario::*;

/// With this many partitions, fork points are stored relative to a baseline.
const WIDE_PARTITION_COUNT: i32 = 40;
/// More than one entry of a promotion holds, so that batches are staged.
const PROMOTED_IDS: Range<i64> = 1000..1400;

/// Everything whose name starts with `prefix`.
pub struct DataSet<'a> {
    pub scenario: &'a Scenario,
    pub prefix: &'static str,
}

fn get_wide_record_ids(partition_index: i32) -> Range<i64> {
    let first_id = 10 * i64::from(partition_index);
    first_id..first_id + 1 + i64::from(partition_index % 4)
}

impl DataSet<'_> {
    pub fn get_name(&self, name: &str) -> String {
        format!("{}-{name}", self.prefix)
    }

    pub async fn create_topic(&self, name: &str, partition_count: i32) -> Result<String> {
        let configs = [("retention.ms", "-1"), ("fork.promote.enable", "true")];
        let configs = configs.map(|(key, value)| (key.into(), value.into()));
        self.scenario.client.create_topic(&self.get_name(name), partition_count, &configs).await?;
        Ok(self.get_name(name))
    }

    pub fn get_fork_options(&self, parent: &str) -> ForkOptions {
        ForkOptions { lease_ms: Some(-1), ..ForkOptions::new(&self.get_name(parent)) }
    }

    pub async fn create_fork(
        &self,
        name: &str,
        options: ForkOptions,
        own_ids: Range<i64>,
    ) -> Result<()> {
        self.scenario.client.create_fork(&self.get_name(name), &options).await?;
        self.append_records(name, own_ids).await
    }

    pub async fn append_records(&self, name: &str, record_ids: Range<i64>) -> Result<()> {
        self.scenario.append_records(&self.get_name(name), record_ids).await
    }

    /// Appends the records 0 to 10 of `orders`. Each later call is a retry, and appends nothing.
    async fn append_idempotently(&self, producer: ProducerIdentity) -> Result<()> {
        let (name, batch) = (self.get_name("orders"), create_batch(producer, 0, 0..10));
        assert_eq!(self.scenario.append_batch(&get_partition(&name), &batch).await?, 0);
        let records = [json!({"key": "truck-7", "value": create_value(10), "timestamp_ms": 10})];
        let request =
            json!({"name": name, "partition": 0, "records": records, "idempotency_key": "key-1"});
        let receipt = self.scenario.execute_json(json!({"append_records": request})).await?;
        assert_eq!(receipt["base_offset"], 10);
        Ok(())
    }

    /// Returns the member of the classic group.
    pub async fn write_content(&self, producer: ProducerIdentity) -> Result<GroupConsumer> {
        self.scenario.client.delete_topic(&self.create_topic("dropped", 1).await?).await?;
        self.create_topic("orders", 1).await?;
        self.append_idempotently(producer).await?;
        self.write_refusals().await?;
        self.write_forks().await?;
        self.write_pins().await?;
        self.write_promotion().await?;
        self.write_wide_topic().await?;
        self.write_users().await?;
        self.write_accepted_fork().await?;
        let member = self.write_groups().await?;
        self.write_branches().await?;
        Ok(member)
    }

    /// Leaves a blob location in the WAL. Older records were copied forward, with their batches.
    pub async fn append_last_batch(&self) -> Result<()> {
        self.append_records("trimmed", 40..50).await
    }

    /// The shard and the catalog record these, to refuse delayed attempts too.
    async fn write_refusals(&self) -> Result<()> {
        let (name, records) = (self.get_name("orders"), [json!({"value": "refused"})]);
        let request =
            json!({"name": name, "partition": 0, "records": records, "expected_offset": 9000});
        let result = self.scenario.execute_json(json!({"append_records": request})).await;
        assert_eq!(get_error_kind(&result.unwrap_err()), Some(AdminErrorKind::Conflict));
        self.create_topic("orders", 2).await.expect_err("the topic exists");
        Ok(())
    }

    async fn write_forks(&self) -> Result<()> {
        self.append_records("orders", 11..40).await?;
        // The fork point is inside a batch.
        let options = ForkOptions { offsets: [(0, 25)].into(), ..self.get_fork_options("orders") };
        self.create_fork("severed", options, 100..110).await?;
        self.create_fork("middle", self.get_fork_options("severed"), 200..210).await?;
        self.create_fork("nested", self.get_fork_options("middle"), 300..310).await?;
        self.scenario.client.delete_topic(&self.get_name("middle")).await?;
        let options = ForkOptions {
            timestamp: Some(33),
            history_ms: Some(15),
            ..self.get_fork_options("orders")
        };
        self.create_fork("timed", options, 0..0).await?;
        let renewal = json!({"name": self.get_name("timed"), "lease_ms": 86_400_000});
        self.scenario.execute_json(json!({"renew_fork": renewal})).await?;

        let (mode, lease_ms) = (Some(ForkMode::Continuous), Some(43_200_000));
        let options = ForkOptions { mode, lease_ms, ..self.get_fork_options("orders") };
        self.create_fork("continuous", options, 400..405).await?;
        let options = ForkOptions { mode, lease_ms, ..self.get_fork_options("continuous") };
        self.create_fork("nested-continuous", options, 500..505).await?;
        self.append_records("orders", 40..50).await?;
        self.append_records("continuous", 405..410).await
    }

    /// Leaves the records 0 to 14 below the topic's start, where only a pin keeps them.
    async fn write_pins(&self) -> Result<()> {
        let topic = self.create_topic("trimmed", 1).await?;
        self.append_records("trimmed", 0..40).await?;
        let options = ForkOptions { offsets: [(0, 15)].into(), ..self.get_fork_options("trimmed") };
        self.create_fork("pinning", options, 600..605).await?;
        self.scenario.client.delete_records(&get_partition(&topic), 40).await?;
        Ok(())
    }

    async fn write_promotion(&self) -> Result<()> {
        self.create_topic("bookings", 1).await?;
        self.create_fork("promoted", self.get_fork_options("bookings"), PROMOTED_IDS).await?;
        self.promote_fork().await?;
        // A refusal after a promotion leaves a fence in the shard.
        self.create_topic("reviews", 1).await?;
        self.create_fork("fenced", self.get_fork_options("reviews"), 0..0).await?;
        for (record_ids, expected_status) in [(0..5, "promoted"), (5..15, "refused")] {
            self.append_records("fenced", record_ids).await?;
            let request = json!({"name": self.get_name("fenced"), "expected_record_count": 5});
            let report = self.scenario.execute_json(json!({"promote_fork": request})).await?;
            assert_eq!(report["status"], expected_status);
        }
        Ok(())
    }

    async fn promote_fork(&self) -> Result<()> {
        let request = json!({"promote_fork": {"name": self.get_name("promoted")}});
        assert_eq!(self.scenario.execute_json(request).await?["status"], "promoted");
        Ok(())
    }

    async fn write_wide_topic(&self) -> Result<()> {
        let (client, topic) = (&self.scenario.client, self.create_topic("wide", 30).await?);
        client.create_partitions(&topic, WIDE_PARTITION_COUNT).await?;
        client.alter_configs(&topic, &[("max.message.bytes".into(), Some("65536".into()))]).await?;
        let producer = client.init_producer_id().await?;
        for index in 0..WIDE_PARTITION_COUNT {
            let batch = create_batch(producer, 0, get_wide_record_ids(index));
            self.scenario.append_batch(&TopicPartition::new(&topic, index), &batch).await?;
        }
        for index in 0..6 {
            self.create_fork(&format!("wide-{index}"), self.get_fork_options("wide"), 0..0).await?;
        }
        let options =
            ForkOptions { partitions: Some(vec![1, 35]), ..self.get_fork_options("wide") };
        self.create_fork("partial", options, 700..705).await
    }

    async fn write_users(&self) -> Result<()> {
        let [service, agent, dropped] =
            ["service", "agent", "dropped"].map(|name| self.get_name(name));
        let settings = json!({
            "name": service,
            "role": "service",
            "grants": {"read": [self.get_name("orders")], "write": ["x*"], "manage": ["m*"], "groups": ["g*"]},
            "quotas": {
                "live_forks": 11, "forks_per_minute": 12, "tails": 13, "tail_mb": 14,
                "replay_mb_per_second": 15, "connections": 16,
            },
        });
        let agent_settings = json!({"role": "agent", "grants": {"read": ["*"]}});
        self.scenario.create_user(&agent, agent_settings).await?;
        self.scenario.create_user(&dropped, json!({"role": "admin"})).await?;
        for request in [
            json!({"create_user": {"settings": {"name": service, "role": "service"}}}),
            json!({"alter_user": {"settings": settings}}),
            json!({"reset_password": {"name": service, "password": PASSWORD}}),
            json!({"drop_user": {"name": dropped}}),
            json!({"share_fork": {"name": self.get_name("pinning"), "added_users": [agent], "removed_users": []}}),
        ] {
            self.scenario.execute_json(request).await?;
        }
        Ok(())
    }

    async fn write_accepted_fork(&self) -> Result<()> {
        let [name, service, agent] =
            ["accepted", "service", "agent"].map(|name| self.get_name(name));
        let owner = self.scenario.log_in(&agent);
        owner.create_fork(&name, &self.get_name("orders")).await?;
        let sharing = json!({"name": name, "added_users": [service], "removed_users": []});
        owner.execute_json(json!({"share_fork": sharing})).await?;
        let request = json!({"accept_fork": {"name": name, "owner": agent}});
        self.scenario.log_in(&service).execute_json(request).await.map(drop)
    }

    fn log_in_to_branch(&self) -> Scenario {
        self.scenario.log_in(&format!("branch/{}", self.get_name("branch")))
    }

    async fn write_branches(&self) -> Result<()> {
        for name in ["branch", "dropped"] {
            let options = json!({
                "name": self.get_name(name), "topics": [self.get_name("orders")], "lease_ms": -1,
                "copy_groups": [self.get_name("idle")], "password": PASSWORD,
            });
            self.scenario.execute_json(json!({"create_branch": options})).await?;
        }
        self.scenario
            .execute_json(json!({"drop_branch": {"name": self.get_name("dropped")}}))
            .await?;
        let branch = self.log_in_to_branch();
        branch.append_records(&self.get_name("orders"), 800..805).await?;
        branch.client.create_topic("private", 1, &[]).await?;
        branch.append_records("private", 900..905).await
    }

    /// Changes nothing, unless the state that deduplicates retries was lost.
    pub async fn check_content(&self, producer: ProducerIdentity) -> Result<()> {
        self.append_idempotently(producer).await?;
        self.promote_fork().await?;
        self.check_records().await?;
        self.check_wide_records().await?;
        self.check_credentials().await?;
        self.check_groups().await
    }

    async fn check_records(&self) -> Result<()> {
        // Each pair is a first record ID and an exclusive last one.
        let expected_logs: [(_, &[_]); 11] = [
            ("orders", &[(0, 50)]),
            ("severed", &[(0, 25), (100, 110)]),
            ("nested", &[(0, 25), (100, 110), (200, 210), (300, 310)]),
            ("timed", &[(18, 33)]),
            ("continuous", &[(0, 40), (400, 405), (40, 50), (405, 410)]),
            ("nested-continuous", &[(0, 40), (400, 405), (500, 505), (40, 50), (405, 410)]),
            ("trimmed", &[(40, 50)]),
            ("pinning", &[(0, 15), (600, 605)]),
            ("bookings", &[(PROMOTED_IDS.start, PROMOTED_IDS.end)]),
            ("promoted", &[(PROMOTED_IDS.start, PROMOTED_IDS.end)]),
            ("partial", &[(700, 705)]),
        ];
        for (name, ranges) in expected_logs {
            let record_ids = ranges.iter().flat_map(|&(first_id, end_id)| first_id..end_id);
            self.scenario.check_records(&self.get_name(name), record_ids).await?;
        }
        Ok(())
    }

    async fn check_wide_records(&self) -> Result<()> {
        for name in ["wide", "wide-5"] {
            for index in 0..WIDE_PARTITION_COUNT {
                let partition = &TopicPartition::new(&self.get_name(name), index);
                let records = self.scenario.retry_on_leader(partition, async |leader| {
                    leader.fetch(partition, 0, Default::default()).await
                });
                let expected = Vec::from_iter(get_wide_record_ids(index));
                assert_eq!(parse_record_ids(&records.await?)?, expected, "{partition:?}");
            }
        }
        Ok(())
    }

    async fn check_credentials(&self) -> Result<()> {
        let [orders, pinning] = ["orders", "pinning"].map(|name| self.get_name(name));
        let service = self.scenario.log_in(&self.get_name("service"));
        service.check_records(&orders, 0..50).await?;
        let request = json!({"describe_topic": {"name": self.get_name("wide")}});
        let error = service.execute_json(request).await.expect_err("it has no grant");
        assert_eq!(get_error_kind(&error), Some(AdminErrorKind::Forbidden));
        let agent = self.scenario.log_in(&self.get_name("agent"));
        agent.check_records(&pinning, (0..15).chain(600..605)).await?;
        self.scenario.log_in(&self.get_name("dropped")).expect_refused_login().await?;

        let branch = self.log_in_to_branch();
        branch.check_records(&orders, (0..50).chain(800..805)).await?;
        branch.check_records("private", 900..905).await?;
        let partitions = [get_partition(&orders)];
        let offsets =
            branch.client.fetch_group_offsets(&self.get_name("idle"), Some(&partitions)).await?;
        assert_eq!(offsets, BTreeMap::from(partitions.map(|partition| (partition, 7))));
        Ok(())
    }

    /// Continues the stored producer, a stored tail and a stored chain of continuous forks.
    pub async fn check_later_appends(&self, producer: ProducerIdentity) -> Result<()> {
        let (topic, batch) = (self.get_name("orders"), create_batch(producer, 10, 50..55));
        assert_eq!(self.scenario.append_batch(&get_partition(&topic), &batch).await?, 50);
        let record_ids = self.scenario.read_records(&self.get_name("nested-continuous")).await?;
        assert!(record_ids.ends_with(&[409, 50, 51, 52, 53, 54]), "{record_ids:?}");
        let service = self.scenario.log_in(&self.get_name("service"));
        service.append_records(&self.get_name("accepted"), 50..55).await?;
        self.append_records("pinning", 605..610).await?;
        self.create_fork("later", self.get_fork_options("pinning"), 610..615).await?;
        self.scenario.check_records(&self.get_name("later"), (0..15).chain(600..615)).await
    }
}

/// Returns what the cluster reports about its stored state, with IDs, times and settings.
pub async fn describe_cluster(scenario: &Scenario) -> Result<Value> {
    let mut description = json!({"groups": describe_groups(scenario).await?});
    for (field, request) in [
        ("topics", json!({"list_topics": {"limit": 1000}})),
        ("forks", json!({"list_forks": {"limit": 1000}})),
        ("branches", json!({"list_branches": {"limit": 1000}})),
    ] {
        description[field] = scenario.execute_json(request).await?[field].take();
        for entry in description[field].as_array_mut().context("the page has no list")? {
            // A lease counts only the time during which the cluster runs.
            entry.as_object_mut().context("an entry is no object")?.remove("expires_at_ms");
            let name = entry["name"].as_str().context("an entry has no name")?.to_owned();
            if field != "branches" && !name.ends_with(PENDING_TOPIC) {
                let request = json!({"describe_topic": {"name": name}});
                entry["partitions"] = scenario.execute_json(request).await?["partitions"].take();
                let configs = scenario.client.describe_configs(&name).await?.into_iter();
                let own_configs = configs
                    .filter(|(key, config)| !config.is_default && key != "fork.expires.at.ms");
                entry["configs"] = own_configs.map(|(key, config)| (key, config.value)).collect();
            }
        }
    }
    description["users"] = scenario.execute_json(json!("list_users")).await?;
    let request = json!({"list_audit_events": {"after_sequence": 0, "limit": 1000}});
    let mut events: Vec<Value> = serde_json::from_value(scenario.execute_json(request).await?)?;
    // Opening an archive adds these.
    events.retain(|event| event["action"] != "cluster.confirm_disks");
    description["audit_events"] = events.into();
    let nodes = scenario.cluster.nodes[0].get_cluster_status().await?.nodes;
    description["nodes"] =
        nodes.iter().map(|node| json!([node.node_id, node.rack, node.state])).collect();
    Ok(description)
}
