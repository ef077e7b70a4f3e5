//! The state that protocol version 6 has added, which the archives have from release 0.4.

use anyhow::{Result, bail, ensure};
use forklog_api::{
    CopyChange, CopyStep, LinkRequest, LinkResponse, LinkSettings, LinkedOffset, LinkedPartitionId,
    SourceReport, SourceTopic,
};
use forklog_client::ProducerIdentity;
use forklog_kafka::records::{ProducerStamp, create_gap_batches, restamp_batch};
use forklog_simulator::wait_until;
use serde_json::json;

use super::content::DataSet;
use crate::branch_points::wait_for_point;
use crate::scenario::*;
use crate::transactions::{Generation, Producer};

/// The topic with an open transaction. Its end offset rises when that times out.
pub const PENDING_TOPIC: &str = "pending";

impl DataSet<'_> {
    /// Splits the shard `shard_id` at the end.
    pub async fn write_protocol_6_content(&self, shard_id: u32) -> Result<()> {
        self.write_transactions().await?;
        self.write_compacted_topic().await?;
        self.write_rerun().await?;
        self.write_link().await?;
        self.scenario.split_shard(shard_id, 20).await
    }

    async fn start_transactional_producer(&self, generation: Generation) -> Result<Producer<'_>> {
        let name = self.get_name(&format!("{generation:?}"));
        Producer::start_with_timeout(self.scenario, &name, generation, 900_000).await
    }

    async fn write_transactions(&self) -> Result<()> {
        let ledger = get_partition(&self.create_topic("ledger", 1).await?);
        let pending = get_partition(&self.create_topic(PENDING_TOPIC, 1).await?);
        let group_id = self.get_name("exact");
        for (first_id, generation) in
            [(0, Generation::Classic), (10, Generation::EpochPerTransaction)]
        {
            let producer = self.start_transactional_producer(generation).await?;
            for (id, is_commit) in [(first_id, true), (first_id + 2, false)] {
                producer.write_records(&ledger, id..id + 2).await?;
                if generation == Generation::EpochPerTransaction {
                    producer.send_group_offset((&group_id, &ledger), id - 9).await?;
                }
                producer.end_transaction(is_commit).await?;
            }
            producer.write_records(&pending, first_id..first_id + 2).await?;
        }
        self.append_records(PENDING_TOPIC, 20..22).await?;
        self.create_fork("ledger-fork", self.get_fork_options("ledger"), 30..32).await
    }

    /// Leaves a fork without a base, and one on a base that the topic has replaced.
    async fn write_compacted_topic(&self) -> Result<()> {
        let (scenario, name) = (self.scenario, self.get_name("state"));
        let configs = [
            ("cleanup.policy", "compact"),
            ("max.compaction.lag.ms", "5000"),
            ("compression.type", "zstd"),
        ];
        let configs = configs.map(|(key, value)| (key.into(), value.into()));
        scenario.client.create_topic(&name, 1, &configs).await?;
        let steps: [(_, &[_], &[_]); 2] = [
            ("uncompacted", &[("a", 0), ("b", 1), ("a", 2)], &[1, 2]),
            ("compacted", &[("b", 3), ("c", 4)], &[2, 3, 4]),
        ];
        for (fork, records, survivors) in steps {
            scenario.append_keyed_to(&get_partition(&name), records).await?;
            self.create_fork(fork, self.get_fork_options("state"), 0..0).await?;
            wait_until(TIMEOUT, async || {
                let record_ids = scenario.read_records(&name).await?;
                ensure!(record_ids == survivors, "{name} has {record_ids:?}");
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    async fn write_rerun(&self) -> Result<()> {
        let (input, output) =
            (self.create_topic("input", 1).await?, self.create_topic("output", 1).await?);
        let (scenario, group_id) = (self.scenario, self.get_name("router"));
        self.append_records("input", 0..2).await?;
        self.append_records("output", 100..102).await?;
        scenario
            .client
            .commit_group_offsets(&group_id, &[(get_partition(&input), 2)].into())
            .await?;
        let time_ms = wait_for_point(scenario).await;
        self.append_records("input", 2..6).await?;
        self.append_records("output", 102..106).await?;
        let edits = [(2, "replace", Some(12)), (3, "insert", Some(13)), (4, "omit", None)];
        let edits = edits.map(|(offset, operation, record_id)| {
            let record = record_id.map(|id| json!({"value": create_value(id)}));
            json!({"topic": input, "partition": 0, "offset": offset, "operation": operation, "record": record})
        });
        let options = json!({
            "name": self.get_name("rerun"), "topics": [output], "rerun_topics": [input], "edits": edits,
            "timestamp": time_ms.to_string(), "copy_groups": [group_id], "lease_ms": -1, "password": PASSWORD,
        });
        scenario.execute_json(json!({"create_branch": options})).await.map(drop)
    }

    /// Sends the requests of a link's process. The source's records start at offset 50.
    async fn write_link(&self) -> Result<()> {
        let (client, name) = (&self.scenario.client, self.get_name("linked"));
        let settings = LinkSettings {
            name: name.clone(),
            source_address: "source:9092".into(),
            source_cluster_id: "source".into(),
            group_patterns: vec![name.clone()],
        };
        let topics =
            vec![SourceTopic { name: name.clone(), partition_count: 1, ..Default::default() }];
        let request = LinkRequest::Create { settings, topics, reuses_names: false };
        let LinkResponse::Create(link) = client.execute_link(&request).await? else {
            bail!("the response is of another request");
        };
        let partition_id = LinkedPartitionId { topic_id: link.topics[0].topic_id, partition: 0 };
        let producer = ProducerIdentity { producer_id: 0, producer_epoch: 0 };
        let batch = restamp_batch(create_batch(producer, 0, 50..55), ProducerStamp::NONE);
        let gaps = create_gap_batches(0..50, 0).map(|gap| gap.bytes);
        let batch = [&50_i64.to_be_bytes(), &batch[8..]].concat().into();
        let batches = Vec::from_iter(gaps.chain([batch])).concat().into();
        let report = SourceReport { start_offset: 50, end_offset: 55, ..Default::default() };
        let change = CopyChange {
            partition_id,
            expected_offset: 0,
            step: CopyStep::Append(report),
            batches,
        };
        let request = LinkRequest::ChangeCopies { name: name.clone(), changes: vec![change] };
        assert_eq!(
            client.execute_link(&request).await?,
            LinkResponse::ChangeCopies(vec![Ok(true)])
        );
        let offsets = vec![LinkedOffset { partition_id, offset: 52, ..Default::default() }];
        let groups = [(name.clone(), offsets)].into();
        let (epoch, partition_ids) = (link.epoch, None);
        client
            .execute_link(&LinkRequest::CopyOffsets { name, epoch, groups, partition_ids })
            .await?;
        Ok(())
    }

    pub async fn check_protocol_6_content(&self) -> Result<()> {
        self.scenario.check_committed(&self.get_name("ledger"), [0, 1, 10, 11]).await?;
        self.scenario
            .check_committed(&self.get_name("ledger-fork"), [0, 1, 10, 11, 30, 31])
            .await?;
        let expected_logs: [(_, &[_]); 5] = [
            ("ledger", &[0, 1, 2, 3, 10, 11, 12, 13]),
            ("state", &[2, 3, 4]),
            ("uncompacted", &[0, 1, 2]),
            ("compacted", &[1, 2, 3, 4]),
            ("linked", &[50, 51, 52, 53, 54]),
        ];
        for (name, record_ids) in expected_logs {
            self.scenario.check_records(&self.get_name(name), record_ids.to_vec()).await?;
        }
        let rerun = self.scenario.log_in(&format!("branch/{}", self.get_name("rerun")));
        rerun.check_records(&self.get_name("input"), [0, 1, 12, 13, 3, 5]).await?;
        rerun.check_records(&self.get_name("output"), 100..102).await?;
        for (scenario, name, expected_offset) in
            [(self.scenario, "exact", 1), (self.scenario, "linked", 52), (&rerun, "router", 2)]
        {
            let offsets = scenario.client.fetch_group_offsets(&self.get_name(name), None).await?;
            assert_eq!(Vec::from_iter(offsets.into_values()), [expected_offset], "{name}");
        }
        Ok(())
    }

    /// Ends the stored transactions, and checks the stored refusals.
    pub async fn check_later_protocol_6_requests(&self) -> Result<()> {
        for generation in [Generation::Classic, Generation::EpochPerTransaction] {
            self.start_transactional_producer(generation).await?;
        }
        self.scenario.check_committed(&self.get_name(PENDING_TOPIC), 20..22).await?;
        let creation = self.create_fork("middle", self.get_fork_options("orders"), 0..0).await;
        let error = creation.expect_err("the name is retired");
        ensure!(error.to_string().contains("retired"), "{error}");
        let request = json!({"name": self.get_name("linked"), "partition": 0, "records": [{"value": "refused"}], "expected_offset": 55});
        let append = self.scenario.execute_json(json!({"append_records": request})).await;
        let error = append.expect_err("the topic is linked");
        ensure!(error.to_string().contains("link "), "{error}");
        Ok(())
    }
}
