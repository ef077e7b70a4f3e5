//! `cluster move-store`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::{AdminRequest, Health, execute_admin};
use forklog_simenv::ObjectStoreFaults;
use tokio::time::sleep;

use super::*;

const NEW_URL: &str = "s3://new-bucket/prefix";

impl Scenario {
    async fn move_store(&self, url: &str) -> Result<()> {
        Ok(execute_admin!(self.client, MoveStore { url: url.into() })?)
    }

    fn list_prefix(&self, prefix_url: &str) -> BTreeMap<String, Bytes> {
        let mut objects = self.get_store().list_objects();
        objects.retain(|url, _| url.starts_with(prefix_url));
        objects
    }

    fn copy_prefix(&self, source_url: &str, destination_url: &str) {
        for (url, content) in self.list_prefix(source_url) {
            self.get_store()
                .replace_object(&url.replace(source_url, destination_url), Some(content));
        }
    }

    async fn restart_each_node(&self, url: &str) -> Result<()> {
        for node in &self.cluster.nodes {
            restart_with_url(node, Some(url))?;
            self.cluster.wait_until_healthy().await?;
        }
        Ok(())
    }
}

#[test]
fn a_copy_that_no_sweep_has_checked_is_a_problem() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        scenario.move_store(NEW_URL).await?;
        scenario.copy_prefix(OBJECT_STORE_URL, NEW_URL);
        let faults = ObjectStoreFaults { denies_listings: true, ..ObjectStoreFaults::default() };
        scenario.get_store().set_faults(faults);
        scenario.restart_each_node(NEW_URL).await?;
        scenario.wait_for_problem("have not compared their objects").await?;
        scenario.get_store().set_faults(ObjectStoreFaults::default());
        scenario.wait_until_uploaded().await
    });
}

#[test]
fn a_running_cluster_moves_to_another_bucket_and_back() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        assert!(scenario.move_store(OBJECT_STORE_URL).await.is_err());
        for (source_url, destination_url, end_id) in
            [(OBJECT_STORE_URL, NEW_URL, 600), (NEW_URL, OBJECT_STORE_URL, 900)]
        {
            scenario.move_store(destination_url).await?;
            let expected = scenario.list_prefix(source_url);
            scenario.copy_prefix(source_url, destination_url);
            scenario.move_store(destination_url).await?;
            scenario.append_records(TOPIC, end_id - 300..end_id).await?;
            scenario.restart_each_node(destination_url).await?;
            scenario.cluster.wait_until_segments_are_deleted().await?;
            scenario.move_store(destination_url).await?;
            ensure!(scenario.list_prefix(source_url) == expected, "the source has changed");
            expected.keys().for_each(|url| scenario.get_store().replace_object(url, None));
            scenario.check_records(TOPIC, 0..end_id).await?;
        }
        Ok(())
    });
}

#[test]
fn a_majority_with_the_old_url_changes_no_object_while_the_moved_node_is_down() {
    run_store_scenario(async |scenario| {
        let nodes = &scenario.cluster.nodes;
        scenario.append_evicted_records(0..300).await?;
        scenario.move_store(NEW_URL).await?;
        let expected = scenario.get_store().list_objects();
        nodes.iter().for_each(|node| node.host.kill_process());
        nodes[..2].iter().try_for_each(Node::start_server)?;
        scenario.append_records(TOPIC, 300..900).await?;
        scenario.wait_for_problem(&format!("has moved to {NEW_URL}")).await?;
        assert!(nodes[0].execute_admin(AdminRequest::ClaimObjects).await.is_err());
        sleep(TIMEOUT).await;
        ensure!(scenario.get_store().list_objects() == expected, "the store has changed");
        Ok(())
    });
}

#[test]
fn a_copy_from_before_the_command_is_refused_and_the_move_can_be_cancelled() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        scenario.copy_prefix(OBJECT_STORE_URL, NEW_URL);
        let expected = scenario.list_prefix(NEW_URL);
        scenario.append_evicted_records(300..600).await?;
        scenario.move_store(NEW_URL).await?;
        scenario.restart_each_node(NEW_URL).await?;
        scenario.wait_for_problem("was copied before").await?;
        scenario.restart_each_node(OBJECT_STORE_URL).await?;
        scenario.move_store(OBJECT_STORE_URL).await?;
        scenario.append_evicted_records(600..900).await?;
        ensure!(scenario.list_prefix(NEW_URL) == expected, "the copy has changed");
        scenario.check_records(TOPIC, 0..900).await
    });
}

#[test]
fn a_move_that_could_not_mark_the_prefix_can_be_repeated() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..300).await?;
        let hosts = scenario.cluster.nodes.iter().map(|node| node.host.get_name().into());
        let faults = ObjectStoreFaults { read_only_hosts: hosts.collect(), ..Default::default() };
        scenario.get_store().set_faults(faults);
        assert!(scenario.move_store(NEW_URL).await.is_err());
        scenario.wait_for_problem("has moved to").await?;
        scenario.get_store().set_faults(Default::default());
        scenario.restart_cluster().await?;
        scenario.move_store(NEW_URL).await?;
        scenario.copy_prefix(OBJECT_STORE_URL, NEW_URL);
        scenario.restart_each_node(NEW_URL).await?;
        scenario.append_evicted_records(300..600).await
    });
}

#[test]
fn a_backup_from_before_the_move_claims_only_the_new_prefix() {
    run_store_scenario(async |scenario| {
        let claim =
            async || scenario.cluster.nodes[0].execute_admin(AdminRequest::ClaimObjects).await;
        scenario.append_evicted_records(0..300).await?;
        let backup = scenario.back_up_cluster().await?;
        scenario.restart_cluster().await?;
        scenario.move_store(NEW_URL).await?;
        scenario.copy_prefix(OBJECT_STORE_URL, NEW_URL);
        scenario.restore_cluster(&backup).await?;
        scenario.restart_cluster().await?;
        sleep(COLLECTION_TIMEOUT).await;
        let error = claim().await.unwrap_err().to_string();
        assert!(error.contains("has moved to"), "{error}");
        scenario.restart_each_node(NEW_URL).await?;
        wait_until(TIMEOUT, claim).await?;
        scenario.append_evicted_records(300..600).await?;
        scenario.check_records(TOPIC, 0..600).await
    });
}

#[test]
fn a_move_allows_each_restart_unless_a_node_is_down_or_has_an_outdated_copy() {
    run_store_scenario(async |scenario| {
        let nodes = &scenario.cluster.nodes;
        let wait_for_flag = async |expected: bool| {
            sleep(Duration::from_secs(10)).await;
            wait_until(TIMEOUT, async || {
                let status = nodes[2].get_cluster_status().await?;
                ensure!(status.awaits_restarts == expected, "{:?}", status.problems);
                ensure!(status.health == Health::Degraded, "{:?}", status.problems);
                Ok(())
            })
            .await
        };
        scenario.append_evicted_records(0..300).await?;
        scenario.copy_prefix(OBJECT_STORE_URL, NEW_URL);
        scenario.move_store(NEW_URL).await?;
        scenario.append_records(TOPIC, 300..600).await?;
        // The uploads then lag too.
        sleep(Duration::from_secs(100)).await;
        wait_for_flag(true).await?;
        nodes[0].host.kill_process();
        wait_for_flag(false).await?;
        restart_with_url(&nodes[0], Some(NEW_URL))?;
        wait_for_flag(false).await?;
        scenario.copy_prefix(OBJECT_STORE_URL, NEW_URL);
        for node in &nodes[1..] {
            wait_for_flag(true).await?;
            restart_with_url(node, Some(NEW_URL))?;
        }
        scenario.wait_until_uploaded().await
    });
}

#[test]
fn a_node_with_the_url_of_a_finished_move_hides_no_lag_of_the_others() {
    run_store_scenario(async |scenario| {
        let nodes = &scenario.cluster.nodes;
        scenario.append_evicted_records(0..300).await?;
        scenario.move_store(NEW_URL).await?;
        scenario.copy_prefix(OBJECT_STORE_URL, NEW_URL);
        scenario.restart_each_node(NEW_URL).await?;
        scenario.wait_until_uploaded().await?;
        restart_with_url(&nodes[0], Some(OBJECT_STORE_URL))?;
        sleep(Duration::from_secs(10)).await;
        let faults = ObjectStoreFaults { throttles_uploads: true, ..ObjectStoreFaults::default() };
        scenario.get_store().set_faults(faults);
        scenario.append_records(TOPIC, 300..600).await?;
        sleep(Duration::from_secs(200)).await;
        let status = nodes[2].get_cluster_status().await?;
        ensure!(status.health == Health::Degraded, "{:?}", status.problems);
        ensure!(!status.awaits_restarts, "{:?}", status.problems);
        Ok(())
    });
}
