use std::time::Duration;

use anyhow::ensure;
use forklog_client::{ForkOptions, ResponseError};
use forklog_simenv::FrameFaults;
use futures::future::{join, join3};
use tokio::time::sleep;

use crate::scenario::*;

/// The delays of two racing requests, which cover both orders and the overlaps between them.
const RACE_DELAYS_MS: [(u64, u64); 7] =
    [(0, 200), (0, 10), (0, 3), (0, 0), (3, 0), (10, 0), (200, 0)];

async fn run_after<T>(delay_ms: u64, request: impl Future<Output = T>) -> T {
    sleep(Duration::from_millis(delay_ms)).await;
    request.await
}

#[test]
fn append_after_a_name_is_reused_never_reaches_the_old_fork() {
    run_scenario(async |scenario| {
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let (data, admin) = (scenario.connect(leader).await?, scenario.connect(follower).await?);
        let configs = ForkOptions::new(TOPIC).to_configs();
        // Delayed Raft messages keep some replica of the catalog behind the others.
        let faults = FrameFaults { delay_probability: 0.5, max_delay_ms: 60, ..Default::default() };
        scenario.cluster.get_network().set_frame_faults(faults);
        for record_id in 0..20 {
            let batch = scenario.prepare_batch(record_id..record_id + 1).await?;
            admin.create_topic(FORK, -1, &configs).await?;
            assert_eq!(data.produce(&get_partition(FORK), batch).await?, 0);
            scenario.check_records(FORK, [record_id]).await?;
            admin.delete_topic(FORK).await?;
        }
        Ok(())
    });
}

#[test]
fn fork_that_races_retention_is_refused_or_whole_for_its_lifetime() {
    run_scenario(async |scenario| {
        let (client, partition) = (&scenario.client, get_partition(TOPIC));
        let admin = scenario.connect(&scenario.cluster.nodes[2]).await?;
        let mut forks = Vec::new();
        for (start, (fork_delay_ms, retention_delay_ms)) in (0..).step_by(100).zip(RACE_DELAYS_MS) {
            scenario.append_records(TOPIC, start..start + 100).await?;
            let (name, mut options) = (format!("fork-{start}"), ForkOptions::new(TOPIC));
            options.offsets.insert(0, start + 55);
            let create = async { admin.create_topic(&name, -1, &options.to_configs()).await };
            let delete = client.delete_records(&partition, start + 100);
            let (creation, deletion) =
                join(run_after(fork_delay_ms, create), run_after(retention_delay_ms, delete)).await;
            assert_eq!(deletion?, start + 100);
            match creation {
                Ok(_) => forks.push((name, start..start + 55)),
                Err(error) => assert!(!error.is_outcome_unknown(), "{error}"),
            }
        }
        ensure!(
            (1..RACE_DELAYS_MS.len()).contains(&forks.len()),
            "one order is missing: {forks:?}"
        );

        sleep(Duration::from_secs(30)).await;
        scenario.restart_cluster().await?;
        for (name, record_ids) in forks {
            scenario.check_records(&name, record_ids).await?;
        }
        Ok(())
    });
}

#[test]
fn append_or_child_that_races_a_drop_leaves_no_orphan_tail_and_no_hole() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..50).await?;
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let (data, admin) = (scenario.connect(leader).await?, scenario.connect(follower).await?);
        let (partition, mut children) = (get_partition(FORK), Vec::new());
        for (index, (use_delay_ms, drop_delay_ms)) in RACE_DELAYS_MS.into_iter().enumerate() {
            scenario.create_fork(FORK, TOPIC).await?;
            // Without a tail, the racing append is the one that creates it.
            let end_offset = if index % 2 == 0 { 100 } else { 50 };
            scenario.append_records(FORK, 50..end_offset).await?;
            let (child, mut options) = (format!("child-{index}"), ForkOptions::new(FORK));
            options.offsets.insert(0, end_offset);
            let batch = scenario.prepare_batch(1000..1100).await?;
            let create = async { admin.create_topic(&child, -1, &options.to_configs()).await };
            let (creation, _, deletion) = join3(
                run_after(use_delay_ms, create),
                run_after(use_delay_ms, async { data.produce(&partition, batch).await }),
                run_after(drop_delay_ms, scenario.client.delete_topic(FORK)),
            )
            .await;
            deletion?;
            children.extend(creation.ok().map(|_| (child, end_offset)));
            let result = data.produce(&partition, scenario.prepare_batch(0..1).await?).await;
            assert_eq!(
                result.unwrap_err().get_code(),
                Some(ResponseError::UnknownTopicOrPartition)
            );
        }
        ensure!((1..RACE_DELAYS_MS.len()).contains(&children.len()), "one order is missing");

        scenario.client.delete_topic(TOPIC).await?;
        sleep(Duration::from_secs(30)).await;
        scenario.restart_cluster().await?;
        for (child, end_offset) in children {
            scenario.check_records(&child, 0..end_offset).await?;
            scenario.client.delete_topic(&child).await?;
        }
        scenario.cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn clock_jump_on_one_node_expires_no_lease_and_deletes_no_record() {
    const YEAR_MS: i64 = 365 * 24 * 3_600_000;
    run_scenario(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let mut end_offset = 0;
        for node in &scenario.cluster.nodes {
            // A record that is appended under a clock in the past must not look old afterwards.
            for offset_ms in [YEAR_MS, -YEAR_MS, 0] {
                node.host.set_clock_offset_ms(offset_ms);
                scenario.append_records(TOPIC, end_offset..end_offset + 50).await?;
                end_offset += 50;
                sleep(Duration::from_secs(20)).await;
            }
        }
        scenario.check_records(TOPIC, 0..end_offset).await?;
        scenario.check_records(FORK, []).await
    });
}
