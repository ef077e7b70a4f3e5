//! Files whose reads fail or hang, while the rest of the disk works.

use std::time::Duration;

use anyhow::Context;
use forklog_simulator::{ClusterSettings, wait_until};
use tokio::time::{sleep, timeout};

use crate::scenario::*;

#[test]
fn an_unreadable_checkpoint_is_replaced_while_running_and_at_a_start() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..300).await?;
        let (_, [damaged, other]) = scenario.get_roles().await?;
        let disk = damaged.host.get_disk();
        let path = disk.list_files(damaged.get_data_path("shards/checkpoints")).remove(0);
        for (is_restarted, first_id) in [(false, 300), (true, 600)] {
            disk.set_read_failure(&path, false)?;
            if is_restarted {
                damaged.host.kill_process();
                damaged.start_server()?;
            }
            sleep(Duration::from_secs(20)).await;
            scenario.append_records(TOPIC, first_id..first_id + 300).await?;
            scenario.cluster.wait_until_healthy().await?;
        }
        other.host.kill_process();
        scenario.append_records(TOPIC, 900..910).await?;
        scenario.check_records(TOPIC, 0..910).await
    });
}

#[test]
fn a_segment_whose_reads_hang_is_replaced() {
    let mut settings = ClusterSettings::default();
    settings.node_config.scrub_interval_ms = 3_600_000;
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..300).await?;
        sleep(Duration::from_secs(3)).await;
        scenario.restart_cluster().await?;
        let (leader, _) = scenario.get_roles().await?;
        let disk = leader.host.get_disk();
        disk.set_read_failure(&disk.list_files(leader.get_data_path("segments"))[0], true)?;
        let check = wait_until(2 * TIMEOUT, async || scenario.check_records(TOPIC, 0..300).await);
        timeout(3 * TIMEOUT, check).await.context("the read hangs")?
    });
}
