//! Promotion of a fork's own records into its parent.

mod checks;
mod skipping;

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use forklog_api::{
    AdminRequest, AdminResponse, ConflictCheck, FORK_PROMOTE_ENABLE, PartitionState,
    PromotionReport, PromotionRequest, PromotionStatus,
};
use forklog_client::{
    BatchBuilder, Client, ClientConfig, Compression, FetchOptions, ForkOptions, ProducerIdentity,
    TopicPartition, select_partition,
};
use forklog_simulator::ClusterSettings;
use futures::StreamExt;
use futures::future::{join, try_join_all};
use futures::stream::FuturesOrdered;
use tokio::time::sleep;

use crate::continuous_forks::describe_continuous_fork;
use crate::scenario::*;

/// Each record is its key and its ID.
pub fn create_keyed_batch(
    producer: ProducerIdentity,
    sequence: i32,
    records: &[(&str, i64)],
) -> Bytes {
    let mut builder = BatchBuilder::new();
    for &(key, record_id) in records {
        let value = create_value(record_id);
        builder.append_record(record_id, Some(key.as_bytes()), Some(value.as_bytes()), &[]);
    }
    builder.finish(Compression::Lz4, producer.create_stamp(sequence))
}

fn create_request(name: &str, check: ConflictCheck) -> PromotionRequest {
    PromotionRequest { name: name.into(), check, ..PromotionRequest::default() }
}

/// The key, the fork's offset and the parent's offset of each conflict.
fn list_conflicts(report: &PromotionReport) -> Vec<(&str, i64, i64)> {
    let conflicts = report.partitions.iter().flat_map(|partition| &partition.conflicts);
    conflicts.map(|c| (str::from_utf8(&c.key).unwrap(), c.fork_offset, c.parent_offset)).collect()
}

impl Scenario {
    pub async fn enable_promotion(&self, topic: &str) -> Result<()> {
        let change = (FORK_PROMOTE_ENABLE.into(), Some("true".into()));
        Ok(self.client.alter_configs(topic, &[change]).await?)
    }

    pub async fn append_keyed_to(
        &self,
        partition: &TopicPartition,
        records: &[(&str, i64)],
    ) -> Result<()> {
        let batch = create_keyed_batch(self.client.init_producer_id().await?, 0, records);
        self.append_batch(partition, &batch).await.map(drop)
    }

    async fn append_keyed(&self, topic: &str, records: &[(&str, i64)]) -> Result<()> {
        self.append_keyed_to(&get_partition(topic), records).await
    }

    async fn promote_fork(&self, name: &str, check: ConflictCheck) -> Result<PromotionReport> {
        Ok(self.client.promote_fork(&create_request(name, check)).await?)
    }

    async fn expect_status(
        &self,
        name: &str,
        check: ConflictCheck,
        expected: PromotionStatus,
    ) -> Result<PromotionReport> {
        let report = self.promote_fork(name, check).await?;
        assert_eq!(report.status, expected, "{report:?}");
        Ok(report)
    }

    /// Creates the topic `wide`, and forks of it that each write the key `a` to all partitions.
    pub async fn create_wide_forks(&self, partition_count: i32, names: &[&str]) -> Result<()> {
        self.client.create_topic("wide", partition_count, &[]).await?;
        self.enable_promotion("wide").await?;
        for (record_id, name) in (0..).zip(names) {
            self.create_fork(name, "wide").await?;
            for partition in 0..partition_count {
                self.append_keyed_to(&TopicPartition::new(name, partition), &[("a", record_id)])
                    .await?;
            }
        }
        Ok(())
    }

    /// The record IDs of each partition of `wide`, which has few.
    async fn read_wide_topic(&self, partition_count: i32) -> Result<Vec<Vec<i64>>> {
        let mut logs = Vec::new();
        for partition in (0..partition_count).map(|index| TopicPartition::new("wide", index)) {
            let options = FetchOptions { max_wait: Duration::ZERO, ..FetchOptions::default() };
            let fetch = async |leader: forklog_client::Connection| {
                leader.fetch(&partition, 0, options).await
            };
            logs.push(parse_record_ids(&self.retry_on_leader(&partition, fetch).await?)?);
        }
        Ok(logs)
    }
}

#[test]
fn severed_fork_is_promoted_once_and_again_with_its_later_records() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        scenario.append_keyed(TOPIC, &[("a", 0)]).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_keyed(FORK, &[("a", 2), ("b", 3)]).await?;
        scenario.append_keyed(TOPIC, &[("c", 1)]).await?;
        let dry_run =
            PromotionRequest { is_dry_run: true, ..create_request(FORK, ConflictCheck::Keys) };
        let report = scenario.client.promote_fork(&dry_run).await?;
        assert_eq!((report.status, report.pending_record_count), (PromotionStatus::Ready, 2));
        scenario.expect_status(FORK, ConflictCheck::Unchanged, PromotionStatus::Refused).await?;
        scenario.check_records(TOPIC, 0..2).await?;

        for _ in 0..2 {
            let report = scenario
                .expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Promoted)
                .await?;
            let range = report.partitions[0].promoted_ranges[0];
            assert_eq!((range.start_offset, range.end_offset), (2, 4));
            scenario.restart_cluster().await?;
        }
        // The fork's earlier record with this key is in the parent now, and is no conflict.
        scenario.append_keyed(FORK, &[("a", 4)]).await?;
        scenario.expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Promoted).await?;
        scenario.check_records(TOPIC, 0..5).await?;
        scenario.check_records(FORK, [0, 2, 3, 4]).await
    });
}

#[test]
fn conflict_of_a_continuous_fork_is_named_and_ends_when_the_fork_writes_the_key_again() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        scenario.create_continuous_fork("sibling", TOPIC).await?;
        scenario.append_keyed(TOPIC, &[("seen", 0)]).await?;
        scenario.append_keyed(FORK, &[("seen", 1), ("a", 2)]).await?;
        scenario.append_keyed(TOPIC, &[("b", 3), ("a", 4), ("a", 5)]).await?;
        // The fork pins these records, so the check still reads them.
        scenario.client.delete_records(&get_partition(TOPIC), 4).await?;
        let report =
            scenario.expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Refused).await?;
        assert_eq!(list_conflicts(&report), [("a", 2, 2)]);

        scenario.append_keyed(FORK, &[("a", 6)]).await?;
        scenario.expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Promoted).await?;
        scenario.append_keyed(TOPIC, &[("a", 7)]).await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, [1, 2, 6, 7]).await?;
        scenario.check_records("sibling", [0, 3, 4, 5, 1, 2, 6, 7]).await?;
        scenario.check_records(FORK, 0..8).await
    });
}

#[test]
fn promotion_needs_the_config_the_permission_a_live_parent_and_the_reviewed_records() {
    run_scenario_with_name_reuse(async |scenario| {
        let expect_error = async |client: &Client, name: &str, text: &str| {
            let error =
                client.promote_fork(&create_request(name, ConflictCheck::None)).await.unwrap_err();
            assert!(error.to_string().contains(text), "{error}");
        };
        let config =
            ClientConfig { client_id: "agent-1".into(), ..scenario.client.get_config().clone() };
        let agent = Client::new(scenario.client.get_environment().clone(), config);
        let options = ForkOptions { accepts_promotions: true, ..describe_continuous_fork(TOPIC) };
        agent.create_fork(FORK, &options).await?;
        agent.create_fork("child", &ForkOptions::new(FORK)).await?;
        scenario.append_keyed("child", &[("a", 1)]).await?;
        scenario.append_keyed(TOPIC, &[("b", 0)]).await?;
        expect_error(&scenario.client, FORK, "lacks fork.promote.enable=true").await;
        expect_error(&scenario.client, TOPIC, "not a fork").await;
        scenario.enable_promotion(TOPIC).await?;
        expect_error(&agent, FORK, "agent-1").await;

        let mut request = create_request("child", ConflictCheck::Keys);
        for (record_count, status) in
            [(2, PromotionStatus::Refused), (1, PromotionStatus::Promoted)]
        {
            request.expected_record_count = Some(record_count);
            assert_eq!(agent.promote_fork(&request).await?.status, status);
        }
        scenario.check_records(FORK, 0..2).await?;
        scenario.expect_status(FORK, ConflictCheck::Unchanged, PromotionStatus::Promoted).await?;
        scenario.check_records(TOPIC, 0..2).await?;
        scenario.client.delete_topic(FORK).await?;
        scenario.client.create_fork(FORK, &options).await?;
        expect_error(&scenario.client, "child", "was dropped").await;
        Ok(())
    });
}

#[test]
fn check_that_retention_has_passed_and_a_fork_above_the_size_limit_are_refused() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_keyed(FORK, &[("a", 1)]).await?;
        scenario.append_keyed(TOPIC, &[("a", 0)]).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 1).await?;
        let report =
            scenario.expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Refused).await?;
        assert!(report.message.contains("no longer has its offsets 0 to 0"), "{report:?}");
        scenario.expect_status(FORK, ConflictCheck::None, PromotionStatus::Promoted).await?;

        for _ in 0..10 {
            scenario.append_keyed(FORK, &[("a", 2); 4000]).await?;
        }
        let report =
            scenario.expect_status(FORK, ConflictCheck::None, PromotionStatus::Refused).await?;
        assert!(report.message.contains("8388608 bytes"), "{report:?}");
        scenario.check_records(TOPIC, [1]).await
    });
}

/// The parent always has uncommitted entries, and one of its records has the fork's key.
#[test]
fn promotion_into_a_parent_that_never_rests_finishes_and_misses_no_conflict() {
    race_promotions_with_a_busy_topic(TOPIC);
}

#[test]
fn promotion_into_a_continuous_fork_misses_no_conflict_that_it_inherits() {
    race_promotions_with_a_busy_topic(FORK);
}

/// Appends wait for the next round without an index, and these are too large for the check's last
/// step. A check that lists them again and again stops virtual time.
#[test]
fn promotion_passes_large_appends_that_wait_for_their_round() {
    // A delay of a task would let the round begin.
    let mut settings = ClusterSettings::default();
    settings.scheduling_profile.latency.delay_probability = 0.0;
    settings.node_config.segment_size_kb = Some(1024);
    settings.node_config.wal_file_size_kb = Some(1024);
    run_scenario_with(&settings, async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let leader = scenario.get_roles().await?.0;
        let append_batches = async || -> Result<()> {
            let writer = scenario.connect(leader).await?;
            let producer = scenario.client.init_producer_id().await?;
            for sequence in (0..).step_by(300) {
                let batch = create_keyed_batch(producer, sequence, &[("other", 0); 300]);
                writer.produce(&get_partition(TOPIC), batch).await?;
            }
            Ok(())
        };
        let promote_forks = async {
            for name in (0..20).map(|index| format!("fork-{index}")) {
                scenario.create_fork(&name, TOPIC).await?;
                scenario.append_keyed(&name, &[(&name, 1)]).await?;
                scenario
                    .expect_status(&name, ConflictCheck::Keys, PromotionStatus::Promoted)
                    .await?;
            }
            Ok(())
        };
        let appends = try_join_all((0..16).map(|_| append_batches()));
        tokio::select! { biased; result = promote_forks => result, result = appends => result.map(drop) }
    });
}

#[test]
fn promotion_that_requires_an_unchanged_parent_follows_no_racing_append() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let (writer, mut statuses) =
            (scenario.connect(scenario.get_roles().await?.0).await?, Vec::new());
        for delay_ms in 0..40 {
            let name = format!("fork-{delay_ms}");
            scenario.create_fork(&name, TOPIC).await?;
            scenario.append_keyed(&name, &[("a", 1)]).await?;
            let batch = scenario.prepare_batch(0..1).await?;
            let append = async {
                sleep(Duration::from_millis(delay_ms)).await;
                writer.produce(&get_partition(TOPIC), batch).await
            };
            let (report, offset) =
                join(scenario.promote_fork(&name, ConflictCheck::Unchanged), append).await;
            let (report, offset) = (report?, offset?);
            assert!(
                report.partitions[0].promoted_ranges.iter().all(|r| r.end_offset == offset),
                "{report:?}"
            );
            statuses.push(report.status);
        }
        assert!(
            statuses.contains(&PromotionStatus::Refused)
                && statuses.contains(&PromotionStatus::Promoted)
        );
        Ok(())
    });
}

/// `parent` is the topic, or a continuous fork of it that has no records of its own yet.
fn race_promotions_with_a_busy_topic(parent: &str) {
    run_scenario_with_name_reuse(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let writer = scenario.connect(scenario.get_roles().await?.0).await?;
        let producer = scenario.client.init_producer_id().await?;
        let (mut sequence, mut statuses) = (0, Vec::new());
        for (round, conflict_index) in (0..).zip((0..60).chain([-1])) {
            let (name, key) = (format!("fork-{round}"), format!("key-{round}"));
            if parent != TOPIC {
                let _ = scenario.client.delete_topic(parent).await;
                let options =
                    ForkOptions { accepts_promotions: true, ..describe_continuous_fork(TOPIC) };
                scenario.client.create_fork(parent, &options).await?;
            }
            scenario.create_fork(&name, parent).await?;
            scenario.append_keyed(&name, &[(&key, 1)]).await?;
            let (report, mut conflict_offset) = (Cell::new(None), None);
            let is_done = Cell::new(false);
            let promote = async {
                sleep(Duration::from_millis(10)).await;
                report.set(Some(scenario.promote_fork(&name, ConflictCheck::Keys).await));
                is_done.set(true);
            };
            let write = async {
                let (mut appends, mut offsets, mut index) = (FuturesOrdered::new(), Vec::new(), 0);
                while !is_done.get() || index <= conflict_index {
                    let key = if index == conflict_index { &key } else { "other" };
                    let batch = create_keyed_batch(producer, sequence, &[(key, 0)]);
                    appends.push_back(writer.produce(&get_partition(TOPIC), batch));
                    (sequence, index) = (sequence + 1, index + 1);
                    // The window of an idempotent producer, with its requests spread over time.
                    if appends.len() == 5 {
                        offsets.extend(appends.next().await);
                    }
                    sleep(Duration::from_millis(1)).await;
                }
                offsets.extend(appends.collect::<Vec<_>>().await);
                conflict_offset = offsets.get(conflict_index as usize).cloned().transpose()?;
                anyhow::Ok(())
            };
            join(promote, write).await.1?;
            let report = report.take().expect("the promotion has ended")?;
            match report.status {
                PromotionStatus::Promoted => {
                    let offset = report.partitions[0].promoted_ranges[0].start_offset;
                    assert!(
                        conflict_offset.is_none_or(|conflict| offset <= conflict),
                        "{report:?}"
                    );
                }
                _ => assert_eq!(
                    list_conflicts(&report).first().map(|c| c.2),
                    conflict_offset,
                    "{report:?}"
                ),
            }
            statuses.push(report.status);
        }
        assert_eq!(statuses[0], PromotionStatus::Refused);
        assert_eq!(statuses.last(), Some(&PromotionStatus::Promoted));
        Ok(())
    });
}

#[test]
fn one_of_two_conflicting_promotions_gets_every_partition_and_a_repetition_appends_nothing() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(6, &["first", "second"]).await?;
        let promote = async |node_index: usize, name: &str| {
            let connection = scenario.connect(&scenario.cluster.nodes[node_index]).await?;
            match connection
                .execute_admin(&AdminRequest::PromoteFork(create_request(
                    name,
                    ConflictCheck::Keys,
                )))
                .await?
            {
                AdminResponse::PromoteFork(report) => anyhow::Ok(report.status),
                response => panic!("unexpected {response:?}"),
            }
        };
        let statuses =
            futures::try_join!(promote(0, "first"), promote(1, "second"), promote(2, "first"))?;
        let winner_id = match statuses {
            (PromotionStatus::Promoted, PromotionStatus::Refused, PromotionStatus::Promoted) => 0,
            (PromotionStatus::Refused, PromotionStatus::Promoted, PromotionStatus::Refused) => 1,
            _ => panic!("unexpected {statuses:?}"),
        };
        assert_eq!(scenario.read_wide_topic(6).await?, [[winner_id]; 6]);
        Ok(())
    });
}

#[test]
fn promotion_that_a_power_loss_interrupts_reports_exactly_and_resumes() {
    const PARTITION_COUNT: i32 = 24;
    let partial_count = Cell::new(0);
    for delay_ms in [10, 20, 30, 45] {
        run_scenario(async |scenario| {
            scenario.create_wide_forks(PARTITION_COUNT, &[FORK]).await?;
            let request = create_request(FORK, ConflictCheck::Keys);
            let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
            let promote = AdminRequest::PromoteFork(request.clone());
            let interrupt = async {
                sleep(Duration::from_millis(delay_ms)).await;
                scenario.cluster.nodes[1..].iter().for_each(|node| node.host.cut_power());
            };
            let response = join(connection.execute_admin(&promote), interrupt).await.0;
            scenario.restart_cluster().await?;

            let logs = scenario.read_wide_topic(PARTITION_COUNT).await?;
            match response {
                Ok(AdminResponse::PromoteFork(report)) => {
                    for (partition, log) in report.partitions.iter().zip(&logs) {
                        let is_promoted = partition.state == PartitionState::Promoted;
                        assert!(
                            partition.state == PartitionState::Unknown
                                || is_promoted != log.is_empty(),
                            "{report:?}"
                        );
                    }
                }
                _ => assert!(logs.iter().all(Vec::is_empty), "{response:?}"),
            }
            let dry_run = PromotionRequest { is_dry_run: true, ..request };
            let partitions = scenario.client.promote_fork(&dry_run).await?.partitions;
            let record_counts = Vec::from_iter(logs.iter().map(|log| log.len() as i64));
            assert_eq!(
                Vec::from_iter(partitions.iter().map(|p| p.count_promoted_records())),
                record_counts
            );
            partial_count.update(|count| {
                count + usize::from(record_counts.contains(&0) && record_counts.contains(&1))
            });

            scenario.expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Promoted).await?;
            assert_eq!(
                scenario.read_wide_topic(PARTITION_COUNT).await?,
                [[0]; PARTITION_COUNT as usize]
            );
            Ok(())
        });
    }
    assert!(partial_count.get() > 0, "no promotion was interrupted halfway");
}

/// With small segments, checkpoints discard the staged batches; with large ones they do not.
#[test]
fn large_conflicting_promotions_beside_appends_are_atomic_and_only_one_commits() {
    for segment_size_kb in [8, 4096] {
        let mut settings = forklog_simulator::ClusterSettings::default();
        settings.node_config.segment_size_kb = Some(segment_size_kb);
        run_scenario_with(&settings, async |scenario| {
            scenario.enable_promotion(TOPIC).await?;
            let forks = [("first", 1000..3000), ("second", 3000..5000)];
            for (name, record_ids) in forks.clone() {
                scenario.create_fork(name, TOPIC).await?;
                scenario
                    .append_keyed(name, &Vec::from_iter(record_ids.map(|id| ("a", id))))
                    .await?;
            }
            let (first, second, ()) = futures::try_join!(
                scenario.promote_fork("first", ConflictCheck::Keys),
                scenario.promote_fork("second", ConflictCheck::Keys),
                scenario.append_records(TOPIC, 0..1000)
            )?;
            let (report, record_ids) = match (first.status, second.status) {
                (PromotionStatus::Promoted, PromotionStatus::Refused) => {
                    (first, forks[0].1.clone())
                }
                (PromotionStatus::Refused, PromotionStatus::Promoted) => {
                    (second, forks[1].1.clone())
                }
                statuses => panic!("unexpected {statuses:?}"),
            };
            let offset = report.partitions[0].promoted_ranges[0].start_offset;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, (0..offset).chain(record_ids).chain(offset..1000)).await
        });
    }
}

pub const WIDE_PARTITION_COUNT: usize = 8;

/// The partitions of the key `truck-1` in `wide`: by Murmur2, and by CRC32.
pub fn select_default_partitions() -> [i32; 2] {
    let crc32 = crc_fast::crc32_iso_hdlc(b"truck-1") as usize % WIDE_PARTITION_COUNT;
    let partitions = [select_partition(b"truck-1", WIDE_PARTITION_COUNT), crc32 as i32];
    assert_ne!(partitions[0], partitions[1]);
    partitions
}

#[test]
fn conflict_between_writers_with_different_default_partitioners_is_refused() {
    let [murmur2, crc32] = select_default_partitions();
    for (fork_index, parent_index) in [(murmur2, crc32), (crc32, murmur2)] {
        run_scenario(async |scenario| {
            let append = async |name: &str, index, record_id| {
                let partition = TopicPartition::new(name, index);
                scenario.append_keyed_to(&partition, &[("truck-1", record_id)]).await
            };
            scenario.create_wide_forks(WIDE_PARTITION_COUNT as i32, &[]).await?;
            append("wide", parent_index, 0).await?;
            scenario.create_fork("severed", "wide").await?;
            scenario.create_continuous_fork("continuous", "wide").await?;
            for name in ["severed", "continuous"] {
                append(name, fork_index, 1).await?;
                // The parent's record below the fork point is no conflict.
                let dry_run = PromotionRequest {
                    is_dry_run: true,
                    ..create_request(name, ConflictCheck::Keys)
                };
                let report = scenario.client.promote_fork(&dry_run).await?;
                assert_eq!((report.status, report.partitions.len()), (PromotionStatus::Ready, 1));
            }
            append("wide", parent_index, 2).await?;
            for name in ["severed", "continuous"] {
                let report = scenario
                    .expect_status(name, ConflictCheck::Keys, PromotionStatus::Refused)
                    .await?;
                assert_eq!((report.conflict_count, report.promoted_record_count), (1, 0));
                assert!(report.message.starts_with(&format!("in partition {parent_index},")));
                assert!(report.message.contains("\"truck-1\" at offset 1"), "{report:?}");
            }
            append("continuous", parent_index, 3).await?;
            scenario
                .expect_status("continuous", ConflictCheck::Keys, PromotionStatus::Promoted)
                .await?;
            Ok(())
        });
    }
}

#[test]
fn key_in_another_partition_is_a_conflict_if_either_writer_uses_explicit_partitions() {
    let [murmur2, crc32] = select_default_partitions();
    for explicit_name in [FORK, "wide"] {
        run_scenario(async |scenario| {
            scenario.create_wide_forks(WIDE_PARTITION_COUNT as i32, &[]).await?;
            scenario.create_fork(FORK, "wide").await?;
            let records = [("truck-1", 0), ("truck-2", 1), ("truck-3", 2)];
            for (name, index) in [(FORK, murmur2), ("wide", crc32)] {
                let records = if name == explicit_name { &records[..] } else { &records[..1] };
                scenario.append_keyed_to(&TopicPartition::new(name, index), records).await?;
            }
            scenario.expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Refused).await?;
            Ok(())
        });
    }
}

#[test]
fn conflict_in_a_partition_that_the_parent_gained_after_the_fork_is_refused() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(1, &[]).await?;
        scenario.create_fork(FORK, "wide").await?;
        scenario.append_keyed(FORK, &[("truck-1", 0)]).await?;
        scenario.client.create_partitions("wide", WIDE_PARTITION_COUNT as i32).await?;
        let [murmur2, crc32] = select_default_partitions();
        let partition = TopicPartition::new("wide", murmur2.max(crc32));
        scenario.append_keyed_to(&partition, &[("truck-1", 1)]).await?;
        let report =
            scenario.expect_status(FORK, ConflictCheck::Keys, PromotionStatus::Refused).await?;
        assert_eq!(report.conflict_count, 1);
        Ok(())
    });
}
