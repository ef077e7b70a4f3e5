//! What a promotion's check finds in other partitions and at the limits, and what its status says.

use std::time::Duration;

use anyhow::Result;
use forklog_api::ConflictCheck::{self, Keys};
use forklog_api::PromotionStatus::{Partial, Promoted, PromotedWithConflict, Ready, Refused};
use forklog_api::{
    AdminRequest, AdminResponse, FORK_PARENT, FORK_PARTITIONS, PromotionReport, PromotionRequest,
};
use forklog_client::{Client, Connection, ForkOptions, OffsetQuery, TopicPartition};
use forklog_simenv::{Latency, NetworkProfile};
use forklog_simulator::ClusterSettings;
use futures::future::join;
use serde_json::json;
use tokio::time::sleep;

use super::{create_keyed_batch, create_request};
use crate::scenario::*;

const MAX_PROMOTION_COUNT: i32 = 1024;

impl Scenario {
    async fn append_key(&self, name: &str, partition: i32, key: &str) -> Result<()> {
        self.append_keyed_to(&TopicPartition::new(name, partition), &[(key, 0)]).await
    }

    async fn check_promotion(&self, name: &str) -> Result<PromotionReport> {
        let request = PromotionRequest { is_dry_run: true, ..create_request(name, Keys) };
        Ok(self.client.promote_fork(&request).await?)
    }

    /// Writes the key `a` to partition 1 of `parent` while a new fork of it is promoted, until that
    /// write refuses only the second of the fork's two partitions. Returns that fork's name.
    async fn create_partial_promotion(&self, parent: &str) -> Result<String> {
        // A connection answers its requests in order.
        let client =
            Client::new(self.client.get_environment().clone(), self.client.get_config().clone());
        let writer = Scenario { cluster: self.cluster.clone(), client };
        for delay_ms in 0..200 {
            let name = format!("{FORK}-{delay_ms}");
            self.create_fork(&name, parent).await?;
            self.append_key(&name, 0, "b").await?;
            self.append_key(&name, 1, "a").await?;
            let batch = create_keyed_batch(self.client.init_producer_id().await?, 0, &[("a", 0)]);
            let write_conflict = async {
                sleep(Duration::from_millis(delay_ms)).await;
                writer.append_batch(&TopicPartition::new(parent, 1), &batch).await.map(drop)
            };
            let (report, result) = join(self.promote_fork(&name, Keys), write_conflict).await;
            let (report, ()) = (report?, result?);
            assert_eq!(
                report.status,
                [Refused, Partial, Promoted][report.promoted_record_count as usize]
            );
            if report.status == Partial {
                return Ok(name);
            }
        }
        anyhow::bail!("no write fell between the two appends of a promotion")
    }
}

#[test]
fn conflict_is_found_in_every_partition_also_for_the_empty_key() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(6, &[]).await?;
        for (key, partition) in
            ["truck-1", ""].into_iter().flat_map(|k| (1..6).map(move |p| (k, p)))
        {
            let name = &format!("{FORK}-{key}-{partition}");
            scenario.create_fork(name, "wide").await?;
            scenario.append_key(name, 0, key).await?;
            scenario.append_key("wide", partition, "other").await?;
            assert_eq!(scenario.check_promotion(name).await?.status, Ready);
            scenario.append_key("wide", partition, key).await?;
            let report = scenario.expect_status(name, Keys, Refused).await?;
            assert_eq!((report.conflict_count, report.promoted_record_count), (1, 0));
        }
        Ok(())
    });
}

#[test]
fn check_is_refused_if_another_partition_has_lost_records_that_can_follow_the_fork() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        let other = TopicPartition::new("wide", 1);
        scenario.create_fork("empty", "wide").await?;
        for _ in 0..2 {
            scenario.append_key("wide", 1, "a").await?;
        }
        scenario.client.delete_records(&other, 1).await?;
        sleep(Duration::from_secs(2)).await;
        let options = ForkOptions { partitions: Some(vec![0]), ..ForkOptions::new("wide") };
        scenario.client.create_fork("selective", &options).await?;
        for name in ["empty", "selective"] {
            scenario.append_key(name, 0, "a").await?;
        }
        assert_eq!(scenario.check_promotion("selective").await?.status, Ready);
        scenario.append_key("wide", 1, "a").await?;
        assert_eq!(scenario.check_promotion("selective").await?.conflict_count, 1);
        scenario.client.delete_records(&other, 3).await?;
        for name in ["empty", "selective"] {
            let report = scenario.expect_status(name, Keys, Refused).await?;
            assert!(report.message.contains("no longer has its offsets"), "{report:?}");
        }
        Ok(())
    });
}

#[test]
fn check_passes_if_an_excluded_partition_has_lost_only_records_that_precede_the_fork() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(3, &[]).await?;
        for partition in [1, 2] {
            scenario.append_key("wide", partition, "a").await?;
        }
        scenario.client.delete_records(&TopicPartition::new("wide", 1), 1).await?;
        sleep(Duration::from_secs(2)).await;
        let options = ForkOptions { partitions: Some(vec![0]), ..ForkOptions::new("wide") };
        scenario.client.create_fork(FORK, &options).await?;
        scenario.append_key(FORK, 0, "a").await?;
        scenario.client.delete_records(&TopicPartition::new("wide", 2), 1).await?;
        assert_eq!(scenario.check_promotion(FORK).await?.status, Ready);
        scenario.append_key("wide", 1, "other").await?;
        assert_eq!(scenario.check_promotion(FORK).await?.status, Ready);
        scenario.append_key("wide", 2, "a").await?;
        assert_eq!(scenario.expect_status(FORK, Keys, Refused).await?.conflict_count, 1);
        Ok(())
    });
}

#[test]
fn dry_run_and_promotion_refuse_all_partitions_at_the_limit_on_promotions() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        scenario.create_fork(FORK, "wide").await?;
        let producer = scenario.client.init_producer_id().await?;
        for sequence in 0..MAX_PROMOTION_COUNT {
            let batch = create_keyed_batch(producer, sequence, &[("a", 0)]);
            scenario.append_batch(&TopicPartition::new(FORK, 1), &batch).await?;
            scenario.expect_status(FORK, ConflictCheck::None, Promoted).await?;
        }
        for partition in 0..2 {
            scenario.append_key(FORK, partition, "a").await?;
        }
        assert_eq!(scenario.check_promotion(FORK).await?.status, Refused);
        assert_eq!(scenario.expect_status(FORK, Keys, Refused).await?.pending_record_count, 2);
        Ok(())
    });
}

#[test]
fn promotion_is_reported_as_partial_until_it_is_finished() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        let name = &scenario.create_partial_promotion("wide").await?;
        scenario.restart_cluster().await?;
        scenario.expect_status(name, Keys, Partial).await?;
        scenario.expect_status(name, ConflictCheck::None, Promoted).await?;
        scenario.append_key(name, 1, "a").await?;
        scenario.expect_status(name, Keys, Refused).await.map(drop)
    });
}

#[test]
fn partial_promotion_finishes_although_its_destination_has_no_quota_left() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        let settings =
            json!({"role": "agent", "grants": {"read": ["wide"]}, "quotas": {"tail_mb": 1}});
        let agent = scenario.create_user("planner", settings).await?;
        let options = ForkOptions { accepts_promotions: true, ..ForkOptions::new("wide") };
        agent.client.create_fork("staging", &options).await?;
        let name = &agent.create_partial_promotion("staging").await?;
        agent.create_fork("later", "staging").await?;
        agent.append_key("later", 0, "c").await?;
        for _ in 0..2 {
            let batch = agent.prepare_batch(0..3000).await?;
            agent.append_batch(&get_partition("staging"), &batch).await?;
        }
        sleep(Duration::from_secs(3)).await;
        let report = agent.expect_status("later", ConflictCheck::None, Refused).await?;
        assert!(report.message.contains("tail_mb"), "{report:?}");
        agent.expect_status(name, ConflictCheck::None, Promoted).await.map(drop)
    });
}

#[test]
fn forbidden_request_does_not_stop_the_promotion_of_another_principal() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        let settings = json!({"role": "agent", "grants": {"read": ["wide"]}});
        let agent = scenario.create_user("planner", settings).await?;
        for delay_ms in 0..40 {
            let name = &format!("{FORK}-{delay_ms}");
            agent.create_fork(name, "wide").await?;
            for partition in 0..2 {
                agent.append_key(name, partition, "a").await?;
            }
            let send_forbidden_request = async {
                sleep(Duration::from_millis(delay_ms)).await;
                assert!(agent.promote_fork(name, Keys).await.is_err());
            };
            join(scenario.expect_status(name, Keys, Promoted), send_forbidden_request).await.0?;
        }
        Ok(())
    });
}

/// The fork's hashes are too many to be sent unasked, and the reader's quota lets no request read
/// all of the fork's records.
#[test]
fn check_that_takes_several_requests_finishes_and_misses_no_conflict() {
    const PARTITION_COUNT: i32 = 10;
    run_scenario(async |scenario| {
        scenario.create_wide_forks(PARTITION_COUNT, &[]).await?;
        scenario.create_fork(FORK, "wide").await?;
        for (partition, round) in (0..PARTITION_COUNT).flat_map(|p| (0..7).map(move |r| (p, r))) {
            let mut builder = forklog_client::BatchBuilder::new();
            for index in 0..1000 {
                let key = format!("{partition}-{round}-{index}");
                builder.append_record(0, Some(key.as_bytes()), Some(&[0; 1000]), &[]);
            }
            let stamp = scenario.client.init_producer_id().await?.create_stamp(0);
            let batch = builder.finish(forklog_client::Compression::None, stamp);
            scenario.append_batch(&TopicPartition::new(FORK, partition), &batch).await?;
        }
        let grants = json!({"read": ["wide"], "write": ["wide"]});
        let quotas = json!({"replay_mb_per_second": 1});
        let settings = json!({"role": "service", "grants": grants, "quotas": quotas});
        let reviewer = scenario.create_user("reviewer", settings).await?;
        let share = json!({"name": FORK, "added_users": ["reviewer"], "removed_users": []});
        scenario.execute_json(json!({"share_fork": share})).await?;
        scenario.append_key("wide", 0, "other").await?;
        assert_eq!(reviewer.check_promotion(FORK).await?.status, Ready);
        for (partition, key, listed_count) in [(0, "9-6-999", 0), (9, "9-6-999", 1)] {
            scenario.append_key("wide", partition, key).await?;
            let report = reviewer.expect_status(FORK, Keys, Refused).await?;
            let conflicts = report.partitions.iter().flat_map(|p| &p.conflicts);
            assert_eq!((report.conflict_count, conflicts.count()), (1, listed_count));
        }
        Ok(())
    });
}

#[test]
fn unchanged_covers_all_partitions_once_the_parent_has_gained_some() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        for (partition_count, partition) in [(3, 2), (4, 1)] {
            let name = &format!("{FORK}-{partition}");
            scenario.create_fork(name, "wide").await?;
            scenario.append_key(name, 1, "a").await?;
            scenario.client.create_partitions("wide", partition_count).await?;
            scenario.expect_status(name, ConflictCheck::Unchanged, Promoted).await?;
            scenario.append_key(name, 0, "a").await?;
            scenario.expect_status(name, ConflictCheck::Unchanged, Promoted).await?;
            scenario.append_key(name, 0, "a").await?;
            scenario.append_key("wide", partition, "b").await?;
            scenario.expect_status(name, ConflictCheck::Unchanged, Refused).await?;
        }
        Ok(())
    });
}

#[test]
fn unchanged_refuses_the_records_that_a_search_for_keys_has_passed() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        scenario.create_fork(FORK, "wide").await?;
        scenario.append_key(FORK, 0, "a").await?;
        scenario.client.create_partitions("wide", 3).await?;
        scenario.append_key("wide", 1, "b").await?;
        assert_eq!(scenario.check_promotion(FORK).await?.status, Ready);
        scenario.expect_status(FORK, ConflictCheck::Unchanged, Refused).await.map(drop)
    });
}

#[test]
fn conflict_in_an_excluded_partition_is_found_although_a_fast_clock_dated_the_fork() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        for node in &scenario.cluster.nodes {
            let name = &format!("{FORK}-{}", node.get_id());
            node.host.set_clock_offset_ms(10_000);
            sleep(Duration::from_secs(8)).await;
            let configs = [(FORK_PARENT, "wide"), (FORK_PARTITIONS, "0")];
            let configs = configs.map(|(name, value)| (name.into(), value.into()));
            scenario.connect(node).await?.create_topic(name, -1, &configs).await?;
            scenario.append_key(name, 0, name).await?;
            scenario.append_key("wide", 1, name).await?;
            node.host.set_clock_offset_ms(0);
            sleep(Duration::from_secs(30)).await;
            scenario.append_key("wide", 1, "other").await?;
            assert_eq!(scenario.expect_status(name, Keys, Refused).await?.conflict_count, 1);
        }
        Ok(())
    });
}

/// The write cache holds a whole promotion, and a socket's buffer does not limit the throughput.
fn create_staging_settings() -> ClusterSettings {
    let mut settings = ClusterSettings::default();
    settings.node_config.memory_limit_mb = 2048;
    settings.node_config.segment_size_kb = Some(65_536);
    settings.node_config.wal_file_size_kb = Some(16_384);
    settings.network_profile.buffer_bytes = 4 << 20;
    settings
}

async fn send_promotion(connection: &Connection, name: &str) -> Result<PromotionReport> {
    match connection.execute_admin(&AdminRequest::PromoteFork(create_request(name, Keys))).await? {
        AdminResponse::PromoteFork(report) => Ok(report),
        response => panic!("unexpected response {response:?}"),
    }
}

#[test]
fn next_request_reports_the_conflict_that_an_interrupted_promotion_did_not_search_for() {
    run_scenario_with(&create_staging_settings(), async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        let get_end_offset = async || {
            let partition = get_partition("wide");
            anyhow::Ok(scenario.client.list_offset(&partition, OffsetQuery::Latest).await?.offset)
        };
        for is_continuous in [false, true] {
            let mut conflict_count = 0;
            let nodes = scenario.cluster.nodes.iter().cycle();
            for (delay_ms, coordinator) in (3..30).map(|step| step * step).zip(nodes) {
                let name = &format!("{FORK}-{is_continuous}-{delay_ms}");
                match is_continuous {
                    true => scenario.create_continuous_fork(name, "wide").await?,
                    false => scenario.create_fork(name, "wide").await?,
                }
                // The keys of a finished promotion are not searched for again.
                scenario.append_key(name, 1, "finished").await?;
                scenario.expect_status(name, Keys, Promoted).await?;
                scenario.append_key("wide", 0, "finished").await?;
                scenario.append_key(name, 0, "a").await?;
                for _ in 0..3 {
                    let batch = scenario.prepare_batch(0..3000).await?;
                    scenario.append_batch(&get_partition(name), &batch).await?;
                }
                let connection = scenario.connect(coordinator).await?;
                let end_offset = get_end_offset().await?;
                let write_conflict = async {
                    sleep(Duration::from_millis(delay_ms)).await;
                    scenario.append_key("wide", 1, "a").await?;
                    let is_conflict_earlier = get_end_offset().await? == end_offset;
                    scenario.cluster.isolate_node(coordinator);
                    sleep(Duration::from_secs(15)).await;
                    scenario.cluster.get_network().heal_links(0.0);
                    anyhow::Ok(is_conflict_earlier)
                };
                let (first_result, is_conflict_earlier) =
                    join(send_promotion(&connection, name), write_conflict).await;
                scenario.get_roles().await?;
                if is_conflict_earlier? {
                    assert!(!first_result.is_ok_and(|report| report.status == Promoted));
                    let report = scenario.promote_fork(name, Keys).await?;
                    assert_eq!(report.conflict_count, 1, "{report:?}");
                    if report.status != Refused {
                        assert_eq!(report.status, PromotedWithConflict);
                        scenario.expect_status(name, Keys, PromotedWithConflict).await?;
                        scenario.append_key(name, 0, "later").await?;
                        scenario.expect_status(name, Keys, Promoted).await?;
                        conflict_count += 1;
                        break;
                    }
                }
            }
            assert_eq!(conflict_count, 1, "no write fell between the search and the append");
        }
        Ok(())
    });
}

#[test]
fn record_that_follows_a_finished_promotion_is_no_conflict_for_a_later_request() {
    run_scenario(async |scenario| {
        scenario.create_wide_forks(2, &[]).await?;
        scenario.create_fork(FORK, "wide").await?;
        scenario.append_key(FORK, 0, "a").await?;
        for request_id in [1, 2, 1] {
            let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
            let report = send_promotion(&connection.with_request_id(request_id), FORK).await?;
            assert_eq!((report.status, report.conflict_count), (Promoted, 0));
            scenario.append_key("wide", 1, "a").await?;
        }
        Ok(())
    });
}

async fn create_large_tail(scenario: &Scenario) -> Result<()> {
    scenario.enable_promotion(TOPIC).await?;
    scenario.create_fork(FORK, TOPIC).await?;
    for _ in 0..10 {
        let mut builder = forklog_client::BatchBuilder::new();
        for _ in 0..750 {
            builder.append_record(0, None, Some(&[0; 1000]), &[]);
        }
        let stamp = scenario.client.init_producer_id().await?.create_stamp(0);
        let batch = builder.finish(forklog_client::Compression::None, stamp);
        scenario.append_batch(&get_partition(FORK), &batch).await?;
    }
    Ok(())
}

#[test]
fn large_partition_is_promoted_although_commits_are_slow() {
    run_scenario_with(&create_staging_settings(), async |scenario| {
        create_large_tail(scenario).await?;
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 60, ..Latency::default() };
        scenario
            .cluster
            .get_network()
            .set_profile(NetworkProfile { latency, ..create_staging_settings().network_profile });
        scenario.expect_status(FORK, Keys, Promoted).await.map(drop)
    });
}

#[test]
fn promotion_queues_few_bytes_on_a_link_of_low_bandwidth() {
    run_scenario_with(&create_staging_settings(), async |scenario| {
        create_large_tail(scenario).await?;
        let bytes_per_second = 2_000_000;
        let profile = create_staging_settings().network_profile;
        let network = scenario.cluster.get_network();
        network.set_profile(NetworkProfile { bytes_per_second: Some(bytes_per_second), ..profile });
        let appends = async {
            for _ in 0..20 {
                let start_time = tokio::time::Instant::now();
                scenario.append_key(TOPIC, 0, "production").await?;
                let queued_bytes = (start_time.elapsed() * bytes_per_second).as_secs();
                assert!(queued_bytes < 512 << 10, "an append waited for {queued_bytes} bytes");
            }
            Ok(())
        };
        // A connection serves its requests in order, so the appends need another.
        let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
        let (report, appends) = join(send_promotion(&connection, FORK), appends).await;
        assert_eq!(report?.status, Promoted);
        appends
    });
}

#[test]
fn partition_is_promoted_although_its_replication_outlasts_a_request() {
    run_scenario_with(&create_staging_settings(), async |scenario| {
        create_large_tail(scenario).await?;
        let (bytes_per_second, profile) =
            (Some(700_000), create_staging_settings().network_profile);
        scenario.cluster.get_network().set_profile(NetworkProfile { bytes_per_second, ..profile });
        scenario.expect_status(FORK, Keys, Promoted).await?;
        let end = scenario.client.list_offset(&get_partition(TOPIC), OffsetQuery::Latest).await?;
        assert_eq!(end.offset, 7500);
        Ok(())
    });
}
