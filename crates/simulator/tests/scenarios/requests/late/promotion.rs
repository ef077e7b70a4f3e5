//! Promotions that are delayed before and while they run.

use std::time::Duration;

use anyhow::Context;
use forklog_api::{
    AdminErrorKind, AdminRequest, AdminResponse, FORK_PROMOTE_ENABLE, PromotionReport,
    PromotionRequest, PromotionStatus,
};
use forklog_client::protocol::ResponseError;
use forklog_client::{Client, ClientConfig, Connection, OffsetQuery, TopicPartition};
use futures::future::join;
use serde_json::json;
use tokio::time::sleep;

use super::Sender;
use crate::promotion::{WIDE_PARTITION_COUNT, create_keyed_batch, select_default_partitions};
use crate::scenario::*;

/// A promotion takes less, so the delays up to this fall between all of its steps.
const MAX_DELAY_MS: u64 = 40;

async fn promote_fork(
    connection: &Connection,
    name: &str,
    expected_record_count: Option<i64>,
) -> forklog_client::Result<PromotionReport> {
    let request =
        PromotionRequest { name: name.into(), expected_record_count, ..Default::default() };
    match connection.execute_admin(&AdminRequest::PromoteFork(request)).await? {
        AdminResponse::PromoteFork(report) => Ok(report),
        response => panic!("unexpected response {response:?}"),
    }
}

#[test]
fn late_promotion_appends_no_record_that_followed_its_retry() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        for (name, record_count) in [("empty", 0), ("reviewed", 1)] {
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_records(name, 0..record_count).await?;
            let sender = Sender::connect(scenario, &scenario.cluster.nodes[0]).await?;
            let later_steps = async {
                let retry = scenario.connect(&scenario.cluster.nodes[1]).await?;
                assert_eq!(
                    promote_fork(&retry, name, None).await?.status,
                    PromotionStatus::Promoted
                );
                scenario.append_records(name, 1..2).await
            };
            let send = async |connection: &_| promote_fork(connection, name, None).await.map(drop);
            sender.expect_one_refusal(send, later_steps).await?;
        }
        Ok(())
    });
}

#[test]
fn attempt_of_a_finished_promotion_repeats_its_status_and_appends_nothing() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        for record_id in 0..2 {
            scenario.append_records(FORK, record_id..record_id + 1).await?;
            let connection = scenario.connect(&scenario.cluster.nodes[0]).await?.with_request_id(1);
            let report = promote_fork(&connection, FORK, None).await?;
            assert_eq!(
                (report.status, report.pending_record_count),
                (PromotionStatus::Promoted, record_id)
            );
        }
        scenario.check_records(TOPIC, [0]).await
    });
}

#[test]
fn promotion_that_is_delayed_between_nodes_appends_nothing_after_its_retry_was_refused() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let (leader, [coordinator, other_node]) = scenario.get_roles().await?;
        let (network, mut expected_count) = (scenario.cluster.get_network(), 0);
        for delay_ms in 0..MAX_DELAY_MS {
            let name = &format!("{FORK}-{delay_ms}");
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_records(name, 0..1).await?;
            let sender = Sender::connect(scenario, coordinator).await?;
            let refuse_retry = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.block_link(&coordinator.host, &leader.host);
                let report = forklog_simulator::wait_until(TIMEOUT, async || {
                    Ok(promote_fork(&scenario.connect(other_node).await?, name, Some(0)).await?)
                });
                let report = report.await;
                network.heal_links(0.0);
                report
            };
            let report = join(promote_fork(&sender.connection, name, None), refuse_retry).await.1?;
            // The delayed attempt can append between the retry's check and its fence.
            if (report.status, report.promoted_record_count)
                != (PromotionStatus::PromotedWithConflict, 1)
            {
                assert_eq!(report.status, PromotionStatus::Refused);
            }
            expected_count += report.promoted_record_count as usize;
            scenario.check_records(TOPIC, vec![0; expected_count]).await?;
        }
        Ok(())
    });
}

#[test]
fn promotion_that_is_delayed_between_nodes_appends_nothing_after_its_retry_got_a_final_error() {
    run_scenario(async |scenario| {
        let (leader, [coordinator, other_node]) = scenario.get_roles().await?;
        let network = scenario.cluster.get_network();
        for (delay_ms, is_dropped) in (0..MAX_DELAY_MS).flat_map(|ms| [(ms, false), (ms, true)]) {
            let name = &format!("{FORK}-{delay_ms}-{is_dropped}");
            scenario.enable_promotion(TOPIC).await?;
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_records(name, 0..1).await?;
            // It keeps the tail of a dropped fork.
            scenario.create_fork(&format!("{name}-child"), name).await?;
            let sender = Sender::connect(scenario, coordinator).await?;
            let refuse_retry = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.block_link(&coordinator.host, &leader.host);
                let config = ClientConfig::new(&other_node.config.kafka_address, "service");
                let client = Client::new(scenario.client.get_environment().clone(), config);
                match is_dropped {
                    true => client.delete_topic(name).await?,
                    false => {
                        client.alter_configs(TOPIC, &[(FORK_PROMOTE_ENABLE.into(), None)]).await?
                    }
                }
                let request = PromotionRequest { name: name.into(), ..Default::default() };
                let error = client.promote_fork(&request).await.unwrap_err();
                assert!(!error.is_retriable(), "{error}");
                let record_ids = scenario.read_records(TOPIC).await;
                network.heal_links(0.0);
                record_ids
            };
            let expected =
                join(promote_fork(&sender.connection, name, None), refuse_retry).await.1?;
            sleep(Duration::from_secs(1)).await;
            scenario.check_records(TOPIC, expected).await?;
        }
        Ok(())
    });
}

#[test]
fn promotion_that_is_delayed_between_nodes_appends_nothing_after_its_caller_lost_the_fork() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let settings = json!({"role": "service", "grants": {"read": [TOPIC], "write": [TOPIC]}});
        let reviewer = scenario.create_user("reviewer", settings).await?;
        let (leader, [coordinator, other_node]) = scenario.get_roles().await?;
        let network = scenario.cluster.get_network();
        for delay_ms in 0..MAX_DELAY_MS {
            let name = &format!("{FORK}-{delay_ms}");
            let change_shares = async |added: &[&str], removed: &[&str]| {
                let request = json!({"name": name, "added_users": added, "removed_users": removed});
                let request = serde_json::from_value(json!({"share_fork": request}))?;
                forklog_simulator::wait_until(TIMEOUT, async || {
                    Ok(scenario.connect(other_node).await?.execute_admin(&request).await?)
                })
                .await
            };
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_records(name, 0..1).await?;
            change_shares(&["reviewer"], &[]).await?;
            let sender = Sender::connect(&reviewer, coordinator).await?;
            let refuse_retry = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.block_link(&coordinator.host, &leader.host);
                change_shares(&[], &["reviewer"]).await?;
                forklog_simulator::wait_until(TIMEOUT, async || {
                    let result =
                        promote_fork(&reviewer.connect(other_node).await?, name, None).await;
                    let error = anyhow::Error::from(result.unwrap_err());
                    let is_final = get_error_kind(&error) == Some(AdminErrorKind::NotFound);
                    if is_final { Ok(()) } else { Err(error) }
                })
                .await?;
                let record_ids = scenario.read_records(TOPIC).await;
                network.heal_links(0.0);
                record_ids
            };
            let expected =
                join(promote_fork(&sender.connection, name, None), refuse_retry).await.1?;
            sleep(Duration::from_secs(1)).await;
            scenario.check_records(TOPIC, expected).await?;
        }
        Ok(())
    });
}

#[test]
fn promotion_that_is_delayed_between_nodes_appends_nothing_after_its_retry_failed_to_log_in() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let (leader, [coordinator, other_node]) = scenario.get_roles().await?;
        let network = scenario.cluster.get_network();
        for delay_ms in 0..MAX_DELAY_MS {
            let (name, user_name) =
                (&format!("{FORK}-{delay_ms}"), &format!("reviewer-{delay_ms}"));
            let settings =
                json!({"role": "service", "grants": {"read": [TOPIC], "write": [TOPIC]}});
            let reviewer = scenario.create_user(user_name, settings).await?;
            scenario.create_fork(name, TOPIC).await?;
            scenario.append_records(name, 0..1).await?;
            let shares = json!({"name": name, "added_users": [user_name], "removed_users": []});
            scenario.execute_json(json!({"share_fork": shares})).await?;
            let sender = Sender::connect(&reviewer, coordinator).await?;
            let refuse_retry = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.block_link(&coordinator.host, &leader.host);
                let action = ["drop_user", "reset_password"][delay_ms as usize % 2];
                let request = serde_json::from_value(json!({action: {"name": user_name}}))?;
                forklog_simulator::wait_until(TIMEOUT, async || {
                    // The login shows whether it has taken effect.
                    let _ = scenario.connect(other_node).await?.execute_admin(&request).await;
                    let error = reviewer.connect(other_node).await.err().context("it is valid")?;
                    let code = error.downcast_ref().and_then(forklog_client::ClientError::get_code);
                    let is_final = code == Some(ResponseError::SaslAuthenticationFailed);
                    if is_final { Ok(()) } else { Err(error) }
                })
                .await?;
                let record_ids = scenario.read_records(TOPIC).await;
                network.heal_links(0.0);
                record_ids
            };
            let expected =
                join(promote_fork(&sender.connection, name, None), refuse_retry).await.1?;
            sleep(Duration::from_secs(1)).await;
            scenario.check_records(TOPIC, expected).await?;
        }
        Ok(())
    });
}

#[test]
fn promotion_reports_each_conflict_in_another_partition_that_precedes_its_append() {
    let [murmur2, crc32] =
        select_default_partitions().map(|index| TopicPartition::new("wide", index));
    run_scenario(async |scenario| {
        scenario.create_wide_forks(WIDE_PARTITION_COUNT as i32, &[]).await?;
        let (client, node) = (&scenario.client, scenario.get_roles().await?.0);
        let read_end =
            async || anyhow::Ok(client.list_offset(&murmur2, OffsetQuery::Latest).await?.offset);
        for delay_ms in 0..MAX_DELAY_MS {
            let name = &format!("{FORK}-{delay_ms}");
            scenario.create_fork(name, "wide").await?;
            let fork_partition = TopicPartition::new(name, murmur2.partition);
            scenario.append_keyed_to(&fork_partition, &[("truck-1", 0)]).await?;
            let batch = create_keyed_batch(client.init_producer_id().await?, 0, &[("truck-1", 1)]);
            let (end_offset, connection) = (read_end().await?, scenario.connect(node).await?);
            let write_conflict = async {
                sleep(Duration::from_millis(delay_ms)).await;
                scenario.append_batch(&crc32, &batch).await?;
                read_end().await
            };
            let (report, later_end_offset) =
                join(promote_fork(&connection, name, None), write_conflict).await;
            let report = report?;
            if later_end_offset? == end_offset {
                let statuses = [PromotionStatus::Refused, PromotionStatus::PromotedWithConflict];
                let expected_status = statuses[report.promoted_record_count as usize];
                assert_eq!((report.status, report.conflict_count), (expected_status, 1));
            }
            assert_eq!(read_end().await?, end_offset + report.promoted_record_count);
        }
        Ok(())
    });
}
