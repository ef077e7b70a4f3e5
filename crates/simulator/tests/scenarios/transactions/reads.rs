//! What committed readers see through each interface, and after compaction.

use std::ops::Range;

use forklog_client::protocol::messages::ListOffsetsRequest;
use forklog_client::protocol::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use forklog_client::{FetchOptions, ForkOptions, OffsetQuery};
use forklog_kafka::records::mark_transactional;
use forklog_simulator::OBJECT_STORE_URL;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::*;
use crate::promotion::create_keyed_batch;

const LATEST: i64 = -1;

pub(super) async fn start_producer<'a>(scenario: &'a Scenario, name: &str) -> Result<Producer<'a>> {
    Producer::start(scenario, name, Generation::EpochPerTransaction).await
}

impl Producer<'_> {
    /// Writes to partition 0.
    pub(super) async fn write(&self, topic: &str, record_ids: Range<i64>) -> Result<i64> {
        self.write_records(&get_partition(topic), record_ids).await
    }

    /// Writes the transaction's only batch in partition 0.
    pub(super) async fn write_keyed(&self, topic: &str, records: &[(&str, i64)]) -> Result<i64> {
        let batch = mark_transactional(&create_keyed_batch(self.identity.get(), 0, records));
        self.send_batch(&get_partition(topic), batch).await
    }
}

fn list_timestamps(records: &Value) -> Vec<i64> {
    records.as_array().into_iter().flatten().flat_map(|r| r["timestamp_ms"].as_i64()).collect()
}

impl Scenario {
    /// ListOffsets with `read_committed`.
    pub(super) async fn list_stable_offset(&self, topic: &str, timestamp: i64) -> Result<i64> {
        let partition = ListOffsetsPartition::default().with_timestamp(timestamp);
        let entry = ListOffsetsTopic::default().with_name(create_topic_name(topic));
        let request = ListOffsetsRequest::default()
            .with_isolation_level(1)
            .with_topics(vec![entry.with_partitions(vec![partition])]);
        let list = async |leader: Connection| {
            let result = leader.send(&request).await?.topics.remove(0).partitions.remove(0);
            check_error_code(result.error_code, None).map(|()| result.offset)
        };
        self.retry_on_leader(&get_partition(topic), list).await
    }

    /// Checks Fetch, a page, a search and a query. Each record's timestamp is its ID.
    pub(super) async fn check_all_interfaces(&self, name: &str, expected: &[i64]) -> Result<()> {
        self.check_interfaces(name, expected, &[]).await
    }

    /// Only a search and a query have `later_ids`, which follow an open transaction.
    pub(super) async fn check_interfaces(
        &self,
        name: &str,
        expected: &[i64],
        later_ids: &[i64],
    ) -> Result<()> {
        self.check_committed(name, expected.iter().copied()).await?;
        let limits = json!({"record_count": 1000, "byte_count": 1 << 20});
        let read = json!({"read_records": {"name": name, "partition": 0, "filter": {"headers": []}, "is_low_priority": false, "limits": limits}});
        let page = self.execute_json(read).await?;
        assert_eq!(list_timestamps(&page["records"]), expected, "page of {name}");
        let stable_offset = self.list_stable_offset(name, LATEST).await?;
        assert_eq!([&page["next_offset"], &page["end_offset"]], [stable_offset; 2], "{name}");

        let expected = [expected, later_ids].concat();
        let filter = json!({"since": "0", "headers": []});
        let search = json!({"search_records": {"name": name, "filter": filter, "limits": limits}});
        let page = self.execute_json(search).await?;
        assert_eq!(list_timestamps(&page["records"]), expected, "search of {name}");
        assert!(page["next_cursor"].is_null(), "{page}");

        let sql = format!("SELECT timestamp FROM \"{name}\" ORDER BY \"offset\"");
        let query = json!({"query_records": {"sql": sql, "row_limit": 1000, "max_bytes": 1 << 20}});
        let rows = Vec::from_iter(expected.iter().map(|id| [id]));
        assert_eq!(self.execute_json(query).await?["rows"], json!(rows), "query of {name}");
        Ok(())
    }

    /// Afterwards, the earlier batches are in no write cache.
    pub(super) async fn seal_and_restart(&self) -> Result<()> {
        self.client.create_topic("filler", 1, &[]).await?;
        self.append_records("filler", 0..200).await?;
        sleep(Duration::from_secs(5)).await;
        self.restart_cluster().await?;
        self.cluster.wait_for_replay_nodes().await
    }
}

/// Each place from which a batch can be read: segments, a replay node's cache, and the object store.
pub(super) fn run_with_each_storage(test: impl AsyncFn(&Scenario) -> Result<()>) {
    for (replay_node_count, has_store) in [(0, false), (1, true)] {
        let mut settings = ClusterSettings { replay_node_count, ..ClusterSettings::default() };
        if has_store {
            settings.node_config.object_store_url = Some(OBJECT_STORE_URL.into());
            settings.node_config.local_retention_ms = 0;
        }
        run_scenario_with(&settings, &test);
    }
}

#[test]
fn every_interface_stops_below_an_open_transaction_and_hides_an_aborted_one() {
    run_with_each_storage(async |scenario| {
        let (first, second) =
            (start_producer(scenario, "first").await?, start_producer(scenario, "second").await?);
        let agent = scenario.with_client_id("agent-reader");
        scenario.append_records(TOPIC, 0..2).await?;
        first.write(TOPIC, 2..4).await?;
        second.write(TOPIC, 4..5).await?;
        second.end_transaction(true).await?;
        scenario.append_records(TOPIC, 6..7).await?;
        for reader in [scenario, &agent] {
            reader.check_interfaces(TOPIC, &[0, 1], &[4, 6]).await?;
            reader.check_records(TOPIC, [0, 1, 2, 3, 4, 6]).await?;
            assert_eq!(reader.list_stable_offset(TOPIC, LATEST).await?, 2);
            assert_eq!(reader.list_stable_offset(TOPIC, 2).await?, -1);
        }
        first.end_transaction(false).await?;
        first.write(TOPIC, 8..9).await?;
        first.end_transaction(true).await?;
        second.write(TOPIC, 10..11).await?;
        agent.check_all_interfaces(TOPIC, &[0, 1, 4, 6, 8]).await?;
        scenario.seal_and_restart().await?;
        for reader in [scenario, &agent] {
            reader.check_all_interfaces(TOPIC, &[0, 1, 4, 6, 8]).await?;
        }
        second.end_transaction(true).await?;
        agent.check_all_interfaces(TOPIC, &[0, 1, 4, 6, 8, 10]).await
    });
}

#[test]
fn long_poll_waits_through_an_open_transaction_and_ends_at_its_commit() {
    run_with_each_storage(async |scenario| {
        let producer = start_producer(scenario, "producer").await?;
        for (record_id, client_id) in [(0, "service"), (2, "agent-reader")] {
            let reader = scenario.with_client_id(client_id);
            let leader = reader.client.get_leader_connection(&get_partition(TOPIC)).await?;
            let entry = FetchPartition::default().with_fetch_offset(record_id);
            let topic = FetchTopic::default().with_topic(create_topic_name(TOPIC));
            let request = FetchRequest::default()
                .with_isolation_level(1)
                .with_min_bytes(1)
                .with_max_wait_ms(10_000)
                .with_topics(vec![
                    topic.with_partitions(vec![entry.with_partition_max_bytes(1 << 20)]),
                ]);
            let fetch = async { anyhow::Ok((leader.send(&request).await?, Instant::now())) };
            let write = async {
                sleep(Duration::from_secs(1)).await;
                producer.write(TOPIC, record_id..record_id + 1).await?;
                sleep(Duration::from_secs(1)).await;
                let commit_time = Instant::now();
                producer.end_transaction(true).await.map(|()| commit_time)
            };
            let ((response, response_time), commit_time) = futures::try_join!(fetch, write)?;
            let delay = response_time.checked_duration_since(commit_time);
            assert!(delay.is_some_and(|delay| delay < Duration::from_secs(1)), "{delay:?}");
            let data = &response.responses[0].partitions[0];
            assert_eq!([data.high_watermark, data.last_stable_offset], [record_id + 2; 2]);
        }
        Ok(())
    });
}

#[test]
fn deletion_of_records_passes_an_open_transaction() {
    run_scenario(async |scenario| {
        let producer = start_producer(scenario, "producer").await?;
        producer.write(TOPIC, 0..3).await?;
        producer.write(TOPIC, 3..6).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 4).await?;
        assert_eq!(scenario.list_stable_offset(TOPIC, LATEST).await?, 4);
        producer.end_transaction(false).await?;
        scenario.append_records(TOPIC, 7..8).await?;
        let limits = json!({"record_count": 10, "byte_count": 1 << 20});
        let read = json!({"read_records": {"name": TOPIC, "partition": 0, "filter": {"headers": []}, "is_low_priority": false, "limits": limits}});
        assert_eq!(list_timestamps(&scenario.execute_json(read).await?["records"]), [7]);
        Ok(())
    });
}

#[test]
fn compaction_keeps_committed_values_and_stops_at_an_open_transaction() {
    run_scenario(async |scenario| {
        let (name, partition) = ("state", &get_partition("state"));
        let configs = [
            ("cleanup.policy", "compact"),
            ("min.compaction.lag.ms", "0"),
            ("min.cleanable.dirty.ratio", "0"),
            ("segment.ms", "1"),
        ];
        let configs = configs.map(|(name, value)| (name.to_owned(), value.to_owned()));
        scenario.client.create_topic(name, 1, &configs).await?;
        let (first, second) =
            (start_producer(scenario, "first").await?, start_producer(scenario, "second").await?);
        let wait_for_records = async |expected: &[i64]| {
            wait_until(TIMEOUT, async || {
                let actual = scenario.read_records(name).await?;
                ensure!(actual == expected, "the topic has {actual:?}");
                Ok(())
            })
            .await
        };
        scenario.append_keyed_to(partition, &[("a", 0), ("a", 1)]).await?;
        first.write_keyed(name, &[("a", 2), ("b", 3)]).await?;
        first.end_transaction(false).await?;
        // The transaction of `first` straddles the horizon at offset 6.
        first.write_keyed(name, &[("c", 5)]).await?;
        second.write_keyed(name, &[("a", 6), ("c", 7)]).await?;
        first.end_transaction(true).await?;
        wait_for_records(&[1, 5, 6, 7]).await?;
        scenario.check_committed(name, [1, 5]).await?;

        let options = ForkOptions { offsets: [(0, 8)].into(), ..ForkOptions::new(name) };
        let error =
            scenario.client.create_fork("inside", &options).await.expect_err("it is refused");
        assert!(error.to_string().contains("has compacted a part"), "{error}");
        scenario.create_fork("end", name).await?;
        second.end_transaction(true).await?;
        wait_for_records(&[6, 7]).await?;
        scenario.check_committed("end", [1, 5]).await?;

        // The log's last offset was a marker, and a read still reaches the end.
        let end_offset = scenario.client.list_offset(partition, OffsetQuery::Latest).await?.offset;
        let fetch =
            async |leader: Connection| leader.fetch(partition, 8, FetchOptions::default()).await;
        assert_eq!(
            (scenario.retry_on_leader(partition, fetch).await?.next_offset, end_offset),
            (10, 10)
        );
        Ok(())
    });
}
