//! What a promotion's check finds in other partitions and at the limits, and what its status says.

use std::time::Duration;

use anyhow::Result;
use forklog_api::ConflictCheck::{self, Keys};
use forklog_api::PromotionStatus::{Promoted, Ready, Refused};
use forklog_api::{PromotionReport, PromotionRequest};
use forklog_client::{ForkOptions, TopicPartition};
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
            scenario.append_key("wide", 1, "old").await?;
        }
        scenario.client.delete_records(&other, 1).await?;
        sleep(Duration::from_secs(1)).await;
        let options = ForkOptions { partitions: Some(vec![0]), ..ForkOptions::new("wide") };
        scenario.client.create_fork("selective", &options).await?;
        for name in ["empty", "selective"] {
            scenario.append_key(name, 0, "a").await?;
        }
        assert_eq!(scenario.check_promotion("selective").await?.status, Ready);
        scenario.append_key("wide", 1, "a").await?;
        scenario.client.delete_records(&other, 3).await?;
        for name in ["empty", "selective"] {
            let report = scenario.expect_status(name, Keys, Refused).await?;
            assert!(report.message.contains("no longer has its offsets"), "{report:?}");
        }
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
