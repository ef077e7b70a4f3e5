//! Transactions at fork points, in continuous and edited forks, and in promotions.

use forklog_api::{ConflictCheck, ForkMode, PromotionRequest, PromotionStatus};
use forklog_client::ForkOptions;
use serde_json::json;

use super::reads::{run_with_each_storage, start_producer};
use super::*;

impl Scenario {
    async fn create_follower(&self, name: &str, parent: &str) -> Result<()> {
        let options = ForkOptions { mode: Some(ForkMode::Continuous), ..ForkOptions::new(parent) };
        Ok(self.client.create_fork(name, &options).await.map(drop)?)
    }

    /// Returns the reason of a refusal.
    async fn try_promotion(&self, name: &str, check: ConflictCheck) -> Result<Option<String>> {
        let request = PromotionRequest { name: name.into(), check, ..PromotionRequest::default() };
        let report = self.client.promote_fork(&request).await?;
        Ok((report.status != PromotionStatus::Promoted).then(|| format!("{report:?}")))
    }
}

#[test]
fn fork_at_every_offset_and_time_has_the_transactions_with_markers_below_it() {
    run_with_each_storage(async |scenario| {
        let (first, second) =
            (start_producer(scenario, "first").await?, start_producer(scenario, "second").await?);
        // Each record's ID and timestamp is its offset.
        first.write(TOPIC, 0..2).await?;
        second.write(TOPIC, 2..3).await?;
        first.write(TOPIC, 3..4).await?;
        second.end_transaction(true).await?;
        second.write(TOPIC, 5..6).await?;
        first.end_transaction(true).await?;
        second.end_transaction(false).await?;
        first.write(TOPIC, 8..9).await?;
        first.end_transaction(true).await?;
        let markers = [(0, 6), (1, 6), (2, 4), (3, 6), (8, 9)];
        let list_committed = |point: i64| {
            Vec::from_iter(markers.iter().filter(|(_, marker)| *marker < point).map(|(id, _)| *id))
        };
        scenario.seal_and_restart().await?;
        for point in 0..=10 {
            let name = &format!("offset-{point}");
            let options = ForkOptions { offsets: [(0, point)].into(), ..ForkOptions::new(TOPIC) };
            scenario.client.create_fork(name, &options).await?;
            // Its commit in the fork must not commit its transaction from before the fork point.
            first.write(name, 100..101).await?;
            first.end_transaction(true).await?;
            let expected = [list_committed(point), vec![100]].concat();
            scenario.check_all_interfaces(name, &expected).await?;
            let prefix = [0, 1, 2, 3, 5, 8].into_iter().filter(|id| *id < point);
            scenario.check_records(name, prefix.chain([100])).await?;
            scenario.create_follower(&format!("follower-{point}"), name).await?;
            scenario.check_committed(&format!("follower-{point}"), expected).await?;
        }
        for (parent, timestamp) in [(TOPIC, 1), (TOPIC, 5), (TOPIC, 8), ("offset-9", 5)] {
            let name = &format!("{parent}-time-{timestamp}");
            let options = ForkOptions { timestamp: Some(timestamp), ..ForkOptions::new(parent) };
            scenario.client.create_fork(name, &options).await?;
            scenario.check_committed(name, list_committed(timestamp)).await?;
        }
        Ok(())
    });
}

#[test]
fn continuous_fork_waits_for_each_log_and_gets_the_outcome_after_its_parents_drop() {
    run_with_each_storage(async |scenario| {
        let (outer, inner) =
            (start_producer(scenario, "outer").await?, start_producer(scenario, "inner").await?);
        scenario.create_follower(FORK, TOPIC).await?;
        scenario.create_follower("nested", FORK).await?;
        scenario.append_records("nested", 0..1).await?;
        scenario.append_records(FORK, 1..2).await?;
        outer.write(TOPIC, 2..3).await?;
        scenario.append_records("nested", 3..4).await?;
        inner.write(FORK, 4..5).await?;
        scenario.append_records(TOPIC, 5..6).await?;
        scenario.check_interfaces("nested", &[0, 1], &[3, 5]).await?;
        scenario.create_fork("severed", "nested").await?;
        outer.end_transaction(true).await?;
        scenario.check_interfaces("nested", &[0, 1, 2, 3], &[5]).await?;
        scenario.client.delete_topic(FORK).await?;
        sleep(COLLECTION_TIMEOUT).await;
        inner.end_transaction(true).await?;
        scenario.check_all_interfaces("nested", &[0, 1, 2, 3, 4, 5]).await?;
        scenario.check_all_interfaces("severed", &[0, 1, 3, 5]).await
    });
}

#[test]
fn edits_leave_the_outcomes_of_transactions_unchanged() {
    run_scenario(async |scenario| {
        let producer = start_producer(scenario, "producer").await?;
        for (record_ids, is_commit) in [(0..3, true), (4..7, false)] {
            producer.write(TOPIC, record_ids).await?;
            producer.end_transaction(is_commit).await?;
        }
        producer.write(TOPIC, 8..10).await?;
        let create_edit = |offset: i64, operation: &str| {
            let record = json!({"value": create_value(50 + offset), "timestamp_ms": 50 + offset});
            let record = Some(record).filter(|_| operation != "omit");
            json!({"partition": 0, "offset": offset, "operation": operation, "record": record})
        };
        let edits = [(1, "replace"), (3, "omit"), (5, "insert"), (7, "omit"), (9, "insert")];
        let edits = edits.map(|(offset, operation)| create_edit(offset, operation));
        for mode in ["severed", "continuous"] {
            let request = json!({"name": mode, "parent": TOPIC, "mode": mode, "edits": edits});
            scenario.execute_json(json!({"create_fork": request})).await?;
        }
        scenario.check_interfaces("continuous", &[0, 51, 2, 55], &[59]).await?;
        producer.end_transaction(true).await?;
        scenario.check_all_interfaces("continuous", &[0, 51, 2, 55, 8, 59, 9]).await?;
        scenario.check_all_interfaces("severed", &[0, 51, 2, 55, 59]).await?;
        for (offset, expected) in [(3, &[51][..]), (4, &[0, 51, 2])] {
            let name = &format!("child-{offset}");
            let options =
                ForkOptions { offsets: [(0, offset)].into(), ..ForkOptions::new("severed") };
            scenario.client.create_fork(name, &options).await?;
            scenario.check_committed(name, expected.iter().copied()).await?;
        }
        let request = json!({"name": FORK, "parent": TOPIC, "edits": [create_edit(5, "replace")]});
        let error =
            scenario.execute_json(json!({"create_fork": request})).await.expect_err("aborted");
        assert!(error.to_string().contains("has no record to replace"), "{error}");
        Ok(())
    });
}

#[test]
fn promotion_copies_only_committed_records_and_waits_for_an_open_transaction() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        scenario.create_follower(FORK, TOPIC).await?;
        let producer = start_producer(scenario, "producer").await?;
        producer.write_keyed(FORK, &[("a", 0)]).await?;
        producer.end_transaction(false).await?;
        producer.write_keyed(FORK, &[("b", 1)]).await?;
        let reason = scenario.try_promotion(FORK, ConflictCheck::Keys).await?;
        assert!(reason.is_some_and(|reason| reason.contains("has an open transaction")));
        producer.end_transaction(true).await?;
        // Neither the fork's aborted key nor the parent's is a conflict.
        scenario.append_keyed_to(&get_partition(TOPIC), &[("a", 2)]).await?;
        producer.write_keyed(TOPIC, &[("b", 3)]).await?;
        producer.end_transaction(false).await?;
        assert_eq!(scenario.try_promotion(FORK, ConflictCheck::Keys).await?, None);
        scenario.append_records(TOPIC, 4..5).await?;
        scenario.check_all_interfaces(TOPIC, &[2, 1, 4]).await?;
        scenario.check_all_interfaces(FORK, &[1, 2, 4]).await
    });
}

#[test]
fn record_limits_from_within_a_transaction_promote_no_part_of_it() {
    run_scenario(async |scenario| {
        let (name, configs) = ("wide", [("fork.promote.enable".into(), "true".into())]);
        scenario.client.create_topic(name, 2, &configs).await?;
        let producer = start_producer(scenario, "producer").await?;
        let fetch_limits = async |fork: &str| {
            let request = serde_json::json!({"describe_fork": {"name": fork}});
            let limits = scenario.execute_json(request).await?["record_limits"].take();
            anyhow::Ok(serde_json::from_value(limits)?)
        };
        for (fork, later_partition) in [("same-partition", 0), ("other-partition", 1)] {
            scenario.create_fork(fork, name).await?;
            producer.write(fork, 0..1).await?;
            let record_limits = fetch_limits(fork).await?;
            producer.write_records(&TopicPartition::new(fork, later_partition), 1..2).await?;
            producer.end_transaction(true).await?;
            let check = ConflictCheck::None;
            let mut request = PromotionRequest { name: fork.into(), check, ..Default::default() };
            // With the marker's offset, only the other partition shows that the transaction goes on.
            for record_limits in [record_limits, Some([(0, 2)].into())] {
                request.record_limits = record_limits;
                let report = scenario.client.promote_fork(&request).await?;
                assert_eq!(report.status, PromotionStatus::Refused, "{report:?}");
            }
            request.record_limits = fetch_limits(fork).await?;
            let report = scenario.client.promote_fork(&request).await?;
            assert_eq!(report.status, PromotionStatus::Promoted, "{report:?}");
        }
        scenario.check_committed(name, [0, 1, 0]).await
    });
}

#[test]
fn transaction_that_was_open_at_the_fork_point_conflicts_unless_it_aborts() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let producer = start_producer(scenario, "producer").await?;
        for (name, is_commit) in [("committed", true), ("aborted", false)] {
            producer.write_keyed(TOPIC, &[(name, 0)]).await?;
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_keyed_to(&get_partition(name), &[(name, 1)]).await?;
            for check in [ConflictCheck::Keys, ConflictCheck::Unchanged] {
                assert!(scenario.try_promotion(name, check).await?.is_some(), "{check:?}");
            }
            producer.end_transaction(is_commit).await?;
            let reason = scenario.try_promotion(name, ConflictCheck::Keys).await?;
            assert_eq!(reason.is_some(), is_commit, "{reason:?}");
        }
        scenario.check_committed(TOPIC, [0, 1]).await
    });
}
