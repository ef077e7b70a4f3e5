//! A node does not take the change time of its own last write for a restore in place.

use std::time::Duration;

use anyhow::Context;
use forklog_simenv::{Host, Latency};
use forklog_simulator::{ClusterSettings, Node};
use futures::future::join_all;
use tokio::time::sleep;

use crate::scenario::*;

/// Kills each node after `inject_fault`, during appends. The cluster must return without an operator.
fn check_restart_after(inject_fault: impl AsyncFn(&Host)) {
    for node_count in [3, 1] {
        let mut settings = ClusterSettings { node_count, ..ClusterSettings::default() };
        settings.node_config.wal_file_size_kb = None;
        run_scenario_with(&settings, async |scenario| {
            scenario.append_records(TOPIC, 0..10).await?;
            let appends = (0..10).map(|_| scenario.append_records(TOPIC, 10..1_000_000));
            let faults = scenario.cluster.nodes.iter().map(|node| async {
                node.host.get_disk().track_write_times();
                sleep(Duration::from_millis(100)).await;
                inject_fault(&node.host).await;
                node.host.kill_process();
                node.host.get_disk().set_latency(settings.disk_latency);
            });
            tokio::select! {
                biased;
                results = join_all(appends) => panic!("the appends ended with {results:?}"),
                _ = join_all(faults) => {}
            }
            scenario.cluster.start_servers()?;
            // A node whose own disk is trusted reports only that its shard has no leader.
            scenario.cluster.wait_until_healthy().await.with_context(|| {
                let results = scenario.cluster.nodes.iter().map(Node::check_readiness);
                String::from_iter(results.filter_map(Result::err).map(|e| format!("{e:#}; ")))
            })?;
            assert_eq!(scenario.read_records(TOPIC).await?[..10], Vec::from_iter(0..10));
            Ok(())
        });
    }
}

async fn run_on_slow_disk(host: &Host) {
    let latency = Latency { delay_probability: 1.0, max_delay_ms: 2000, ..Latency::default() };
    host.get_disk().set_latency(latency);
    sleep(Duration::from_secs(9)).await;
}

#[test]
fn crash_on_slow_disks_needs_no_confirmation() {
    check_restart_after(run_on_slow_disk);
}

/// A known issue: the change time survives, and the commit that explains it is lost.
#[test]
#[should_panic(expected = "forklog cluster confirm-disks")]
fn power_loss_on_slow_disks_needs_no_confirmation() {
    check_restart_after(async |host| {
        run_on_slow_disk(host).await;
        host.cut_power();
    });
}

#[test]
fn crash_after_a_clock_step_needs_no_confirmation() {
    check_restart_after(async |host| {
        host.set_clock_offset_ms(10_000);
        sleep(Duration::from_millis(50)).await;
    });
}

#[test]
fn crash_after_a_pause_needs_no_confirmation() {
    for delay_ms in [1, 2, 4] {
        check_restart_after(async |host| {
            host.set_paused(true);
            sleep(Duration::from_secs(5)).await;
            host.set_paused(false);
            sleep(Duration::from_millis(delay_ms)).await;
        });
    }
}
