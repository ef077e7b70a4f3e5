//! Promotions of transactions that are interrupted, repeated or concurrent. A test either waits for a step
//! of the promotion, or moves its fault through all steps and checks that it has met its own.

use forklog_api::ConflictCheck::{Keys, Unchanged};
use forklog_api::PromotionStatus::{self, *};
use forklog_api::{AdminRequest, AdminResponse, PromotionRequest};
use forklog_kafka::records::mark_transactional;
use forklog_simulator::Node;
use futures::future::join;

use super::reads::start_producer;
use super::*;
use crate::promotion::create_keyed_batch;

const PARENT: &str = "wide";
/// Of the coordinating node, so that each step of a promotion takes at least this long.
const SEND_DELAY: Duration = Duration::from_millis(20);
/// A promotion takes fewer halves of that.
const DELAY_COUNT: i64 = 36;
/// The record ID of a conflicting record is that of the fork's record plus this.
const CONFLICT_ID: i64 = 1000;

async fn send_promotion(connection: &Connection, name: &str) -> Result<PromotionStatus> {
    let request = PromotionRequest { name: name.into(), ..PromotionRequest::default() };
    send_request(connection, request).await
}

async fn send_request(
    connection: &Connection,
    request: PromotionRequest,
) -> Result<PromotionStatus> {
    match connection.execute_admin(&AdminRequest::PromoteFork(request)).await? {
        AdminResponse::PromoteFork(report) => Ok(report.status),
        response => panic!("unexpected response {response:?}"),
    }
}

fn get_coordinator(scenario: &Scenario) -> &Node {
    scenario.cluster.iter_all_nodes().last().expect("the cluster has a replay node")
}

/// A fork whose records have the ID `id`, and a key of their own in each partition.
struct Plan<'a> {
    scenario: &'a Scenario,
    name: String,
    id: i64,
}

impl<'a> Plan<'a> {
    async fn create(scenario: &'a Scenario, id: i64) -> Result<Self> {
        let name = format!("{FORK}-{id}");
        scenario.create_fork(&name, PARENT).await?;
        Ok(Self { scenario, name, id })
    }

    fn get_key(&self, partition: i32) -> String {
        format!("{}-{partition}", self.name)
    }

    async fn append_record(&self, name: &str, partition: i32, record_id: i64) -> Result<()> {
        let records = [(&*self.get_key(partition), record_id)];
        self.scenario.append_keyed_to(&TopicPartition::new(name, partition), &records).await
    }

    async fn append_conflict(&self, partition: i32) -> Result<()> {
        self.append_record(PARENT, partition, self.id + CONFLICT_ID).await
    }

    async fn commit_transaction(&self, producer: &Producer<'_>, partitions: &[i32]) -> Result<()> {
        for &partition in partitions {
            let records = [(&*self.get_key(partition), self.id)];
            let batch = create_keyed_batch(producer.identity.get(), 0, &records);
            let partition = TopicPartition::new(&self.name, partition);
            producer.send_batch(&partition, mark_transactional(&batch)).await?;
        }
        producer.end_transaction(true).await?;
        // For the markers.
        sleep(Duration::from_millis(100)).await;
        Ok(())
    }

    fn create_request(&self) -> PromotionRequest {
        PromotionRequest { name: self.name.clone(), ..PromotionRequest::default() }
    }

    async fn promote_fork(&self) -> Result<PromotionStatus> {
        Ok(self.scenario.client.promote_fork(&self.create_request()).await?.status)
    }

    /// Leaves the coordinator paused before it learns that `partition` is promoted.
    async fn wait_until_promoted(&self, partition: i32) -> Result<()> {
        let host = &get_coordinator(self.scenario).host;
        while !self.read_partition(partition).await?.0 {
            host.set_paused(false);
            sleep(SEND_DELAY / 2).await;
            host.set_paused(true);
            sleep(3 * SEND_DELAY).await;
        }
        Ok(())
    }

    /// Sends `request` with the request ID `id`, and restarts its coordinator after `steps`.
    async fn kill_coordinator_after(
        &self,
        request: &PromotionRequest,
        steps: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let node = get_coordinator(self.scenario);
        let connection = self.scenario.connect(node).await?.with_request_id(self.id as u64);
        tokio::select! {
            biased;
            status = send_request(&connection, request.clone()) => panic!("early answer {status:?}"),
            result = steps => result?,
        }
        node.host.kill_process();
        node.host.set_paused(false);
        node.start_server()?;
        self.scenario.cluster.wait_for_replay_nodes().await
    }

    /// Whether the parent has the fork's record, and whether that follows the conflicting one.
    async fn read_partition(&self, partition: i32) -> Result<(bool, bool)> {
        let mut ids = self.scenario.read_committed(&TopicPartition::new(PARENT, partition)).await?;
        ids.retain(|id| id % CONFLICT_ID == self.id);
        Ok((ids.contains(&self.id), ids == [self.id + CONFLICT_ID, self.id]))
    }

    fn get_delay(&self) -> Duration {
        SEND_DELAY * self.id as u32 / 2
    }

    /// Runs `steps` while the node that coordinates a promotion is paused.
    async fn interrupt_promotion<T>(&self, steps: impl Future<Output = Result<T>>) -> Result<T> {
        let node = get_coordinator(self.scenario);
        let connection = self.scenario.connect(node).await?;
        let interrupt = async {
            sleep(self.get_delay()).await;
            node.host.set_paused(true);
            sleep(Duration::from_millis(100)).await;
            let result = steps.await;
            node.host.set_paused(false);
            result
        };
        join(send_promotion(&connection, &self.name), interrupt).await.1
    }
}

fn run_with_slow_coordinator(test: impl AsyncFn(&Scenario, &Producer) -> Result<()>) {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.create_wide_forks(3, &[]).await?;
        scenario.cluster.wait_for_replay_nodes().await?;
        let producer = start_producer(scenario, "producer").await?;
        scenario.cluster.get_network().set_send_delay(&get_coordinator(scenario).host, SEND_DELAY);
        test(scenario, &producer).await
    });
}

/// `test` returns whether it has met its step.
fn run_with_each_delay(test: impl AsyncFn(&Plan, &Producer) -> Result<bool>) {
    run_with_slow_coordinator(async |scenario, producer| {
        let mut has_met_step = false;
        for id in 0..DELAY_COUNT {
            has_met_step |= test(&Plan::create(scenario, id).await?, producer).await?;
        }
        ensure!(has_met_step, "none of {DELAY_COUNT} delays met the step");
        Ok(())
    });
}

#[test]
fn resumed_promotion_overwrites_nothing_for_the_transaction_of_an_earlier_one() {
    run_with_each_delay(async |plan, producer| {
        plan.commit_transaction(producer, &[2]).await?;
        assert_eq!(plan.promote_fork().await?, Promoted);
        plan.append_record(&plan.name, 0, plan.id).await?;
        plan.commit_transaction(producer, &[1]).await?;
        let repeat = async {
            plan.append_conflict(1).await?;
            plan.promote_fork().await
        };
        let status = plan.interrupt_promotion(repeat).await?;
        assert!(!plan.read_partition(1).await?.1, "{status:?}");
        Ok(status == Partial)
    });
}

#[test]
fn repetition_finishes_a_transaction_although_the_fork_has_later_records() {
    run_with_each_delay(async |plan, producer| {
        plan.commit_transaction(producer, &[0, 1]).await?;
        let repeat = async {
            plan.append_conflict(1).await?;
            plan.commit_transaction(producer, &[2]).await?;
            plan.append_conflict(2).await?;
            let status = plan.promote_fork().await?;
            Ok((status, plan.read_partition(0).await?.0, plan.read_partition(1).await?))
        };
        let (status, has_first, (has_second, is_overwrite)) =
            plan.interrupt_promotion(repeat).await?;
        assert_eq!(has_first, has_second, "{status:?}");
        assert!(!is_overwrite || status == Partial, "{status:?}");
        assert!(!plan.read_partition(2).await?.0);
        Ok(is_overwrite)
    });
}

#[test]
fn each_repetition_reports_the_conflict_that_a_transaction_has_followed() {
    run_with_each_delay(async |plan, producer| {
        plan.commit_transaction(producer, &[0, 1]).await?;
        let repeat = async {
            plan.append_conflict(1).await?;
            Ok([plan.promote_fork().await?, plan.promote_fork().await?])
        };
        let statuses = plan.interrupt_promotion(repeat).await?;
        let (has_second, is_overwrite) = plan.read_partition(1).await?;
        assert_eq!(plan.read_partition(0).await?.0, has_second, "{statuses:?}");
        let expected = match (has_second, is_overwrite) {
            (false, _) => Refused,
            (true, false) => Promoted,
            (true, true) => PromotedWithConflict,
        };
        assert_eq!(statuses, [expected; 2]);
        // The conflict does not concern the next promotion.
        plan.append_record(&plan.name, 2, plan.id).await?;
        assert_eq!(plan.promote_fork().await?, if has_second { Promoted } else { Refused });
        Ok(is_overwrite)
    });
}

#[test]
fn concurrent_promotions_split_no_transaction() {
    run_with_each_delay(async |plan, producer| {
        let Plan { scenario, name, .. } = plan;
        plan.commit_transaction(producer, &[0, 1, 2]).await?;
        let first = scenario.connect(get_coordinator(scenario)).await?;
        let second = scenario.connect(&scenario.cluster.nodes[1]).await?;
        let send_second = async {
            sleep(plan.get_delay()).await;
            plan.append_conflict(2).await?;
            anyhow::Ok(send_promotion(&second, name).await)
        };
        let (first, second) = join(send_promotion(&first, name), send_second).await;
        let statuses = [first.ok(), second?.ok()];
        let (has_last, is_overwrite) = plan.read_partition(2).await?;
        for partition in 0..2 {
            assert_eq!(plan.read_partition(partition).await?.0, has_last, "{statuses:?}");
        }
        assert!(!statuses.contains(&Some(Partial)), "{statuses:?}");
        assert!(!is_overwrite || !statuses.contains(&Some(Promoted)), "{statuses:?}");
        Ok(is_overwrite)
    });
}

#[test]
fn refused_concurrent_request_is_no_conflict() {
    run_with_each_delay(async |plan, producer| {
        let Plan { scenario, name, .. } = plan;
        plan.commit_transaction(producer, &[0, 1, 2]).await?;
        let connection = scenario.connect(get_coordinator(scenario)).await?;
        let request = PromotionRequest { expected_record_count: Some(1), ..plan.create_request() };
        let send_refused = async {
            sleep(plan.get_delay()).await;
            let is_split = plan.read_partition(0).await?.0 && !plan.read_partition(2).await?.0;
            assert_ne!(scenario.client.promote_fork(&request).await?.status, Promoted);
            anyhow::Ok(is_split)
        };
        let (status, is_split) = join(send_promotion(&connection, name), send_refused).await;
        assert_ne!(status.ok(), Some(PromotedWithConflict));
        assert_eq!(plan.promote_fork().await?, Promoted);
        is_split
    });
}

#[test]
fn same_request_finishes_the_transaction_of_a_killed_coordinator() {
    run_with_slow_coordinator(async |scenario, producer| {
        let limits = Some([(0, 2), (1, 2)].into());
        for (id, has_conflict) in [(0, false), (1, true), (2, false), (3, true)] {
            let plan = Plan::create(scenario, id).await?;
            plan.commit_transaction(producer, &[0, 1]).await?;
            let mut request = plan.create_request();
            match id < 2 {
                true => request.record_limits = limits.clone(),
                false => request.expected_record_count = Some(4),
            }
            plan.kill_coordinator_after(&request, plan.wait_until_promoted(0)).await?;
            assert!(!plan.read_partition(1).await?.0);
            if has_conflict {
                plan.append_conflict(1).await?;
            }
            if request.record_limits.is_some() {
                plan.append_record(&plan.name, 2, id).await?;
            }
            for node in &scenario.cluster.nodes {
                let expected = if has_conflict { PromotedWithConflict } else { Promoted };
                let connection = scenario.connect(node).await?.with_request_id(id as u64);
                assert_eq!(send_request(&connection, request.clone()).await?, expected);
                assert_eq!(plan.read_partition(1).await?, (true, has_conflict));
                assert!(!plan.read_partition(2).await?.0);
            }
        }
        Ok(())
    });
}

#[test]
fn earlier_request_takes_no_record_to_finish_a_transaction() {
    run_with_slow_coordinator(async |scenario, producer| {
        for id in 0..2 {
            let plan = Plan::create(scenario, id).await?;
            plan.append_record(&plan.name, 2, id).await?;
            let mut earlier = plan.create_request();
            match id {
                0 => earlier.record_limits = Some([(2, 1)].into()),
                _ => earlier.expected_record_count = Some(1),
            }
            plan.commit_transaction(producer, &[0, 1]).await?;
            let request = plan.create_request();
            plan.kill_coordinator_after(&request, plan.wait_until_promoted(0)).await?;
            let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
            let response = connection.execute_admin(&AdminRequest::PromoteFork(earlier)).await?;
            let AdminResponse::PromoteFork(report) = response else { panic!("{response:?}") };
            assert_eq!(report.status, PromotionStatus::Incomplete, "{report:?}");
            assert!(!plan.read_partition(1).await?.0);
            let request = PromotionRequest { record_limits: report.record_limits, ..request };
            assert_eq!(send_request(&connection, request).await?, Promoted);
            assert!(plan.read_partition(1).await?.0);
        }
        Ok(())
    });
}

#[test]
fn request_with_a_count_finishes_a_transaction_and_takes_no_later_record() {
    run_with_slow_coordinator(async |scenario, producer| {
        for id in 0..2 {
            let plan = Plan::create(scenario, id).await?;
            plan.commit_transaction(producer, &[0, 1]).await?;
            // Each partition has a record and a marker.
            let request =
                PromotionRequest { expected_record_count: Some(4), ..plan.create_request() };
            plan.kill_coordinator_after(&request, plan.wait_until_promoted(0)).await?;
            assert!(!plan.read_partition(1).await?.0);
            plan.append_record(&plan.name, 2, id).await?;
            let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
            if id == 0 {
                assert_ne!(send_request(&connection, request).await?, Incomplete);
            } else {
                let other = PromotionRequest { expected_record_count: Some(3), ..request };
                let response = connection.execute_admin(&AdminRequest::PromoteFork(other)).await?;
                let AdminResponse::PromoteFork(report) = response else { panic!("{response:?}") };
                let record_limits = report.record_limits;
                let request = PromotionRequest { record_limits, ..plan.create_request() };
                assert_eq!(send_request(&connection, request).await?, Promoted);
            }
            assert!(plan.read_partition(1).await?.0);
            assert!(!plan.read_partition(2).await?.0);
        }
        Ok(())
    });
}

/// The limits of the later request add up to the count of the earlier one.
#[test]
fn delayed_request_with_a_count_finishes_no_transaction_of_a_later_one() {
    run_with_slow_coordinator(async |scenario, producer| {
        let plan = Plan::create(scenario, 0).await?;
        for _ in 0..4 {
            plan.append_record(&plan.name, 2, plan.id).await?;
        }
        let delayed = PromotionRequest { expected_record_count: Some(4), ..plan.create_request() };
        plan.commit_transaction(producer, &[0, 1]).await?;
        let record_limits = Some([(0, 2), (1, 2)].into());
        let later = PromotionRequest { record_limits, ..plan.create_request() };
        plan.kill_coordinator_after(&later, plan.wait_until_promoted(0)).await?;
        assert!(!plan.read_partition(1).await?.0);
        let connection = scenario.connect(&scenario.cluster.nodes[0]).await?;
        let status = send_request(&connection, delayed).await?;
        let is_promoted = plan.read_partition(1).await?.0;
        assert!(!is_promoted, "the delayed request has promoted a later record, as {status:?}");
        assert_eq!(status, Incomplete);
        assert_eq!(send_request(&connection, later).await?, Promoted);
        assert!(plan.read_partition(1).await?.0);
        Ok(())
    });
}

#[test]
fn overwrite_of_a_killed_coordinator_is_reported_although_the_fork_has_later_records() {
    run_with_slow_coordinator(async |scenario, producer| {
        let plan = Plan::create(scenario, 0).await?;
        plan.commit_transaction(producer, &[0, 1]).await?;
        let request = PromotionRequest { check: Unchanged, ..plan.create_request() };
        let overwrite = async {
            plan.wait_until_promoted(0).await?;
            plan.append_conflict(1).await?;
            plan.wait_until_promoted(1).await
        };
        plan.kill_coordinator_after(&request, overwrite).await?;
        assert_eq!(plan.read_partition(1).await?, (true, true));
        for expected in [PromotedWithConflict, Promoted] {
            plan.append_record(&plan.name, 2, CONFLICT_ID - 1).await?;
            let request = PromotionRequest { check: Keys, ..request.clone() };
            assert_eq!(scenario.client.promote_fork(&request).await?.status, expected);
        }
        Ok(())
    });
}

#[test]
fn conflict_in_a_partition_that_is_added_during_a_split_is_reported() {
    run_with_slow_coordinator(async |scenario, producer| {
        for (id, check) in [(0, Unchanged), (1, Keys)] {
            let plan = Plan::create(scenario, id).await?;
            plan.commit_transaction(producer, &[0, 1]).await?;
            let request = PromotionRequest { check, ..plan.create_request() };
            plan.kill_coordinator_after(&request, plan.wait_until_promoted(0)).await?;
            assert!(!plan.read_partition(1).await?.0);
            let added = TopicPartition::new(PARENT, 3 + id as i32);
            scenario.client.create_partitions(PARENT, 4 + id as i32).await?;
            scenario.append_keyed_to(&added, &[(&*plan.get_key(1), id + CONFLICT_ID)]).await?;
            for _ in 0..2 {
                let report = scenario.client.promote_fork(&request).await?;
                assert_eq!(report.status, PromotedWithConflict, "{check:?}: {}", report.message);
                assert!(plan.read_partition(1).await?.0);
            }
        }
        Ok(())
    });
}

#[test]
fn dry_run_tells_that_a_request_finishes_a_split_transaction() {
    run_with_slow_coordinator(async |scenario, producer| {
        let plan = Plan::create(scenario, 0).await?;
        plan.commit_transaction(producer, &[0, 1]).await?;
        plan.kill_coordinator_after(&plan.create_request(), plan.wait_until_promoted(0)).await?;
        plan.append_conflict(1).await?;
        let request = PromotionRequest { is_dry_run: true, ..plan.create_request() };
        for is_split in [true, false] {
            let report = scenario.client.promote_fork(&request).await?;
            assert_eq!(report.status, if is_split { Partial } else { PromotedWithConflict });
            assert_eq!(report.message.contains("despite conflicts"), is_split, "{report:?}");
            assert_eq!(plan.read_partition(1).await?.0, !is_split);
            assert_eq!(plan.promote_fork().await?, PromotedWithConflict);
        }
        Ok(())
    });
}
