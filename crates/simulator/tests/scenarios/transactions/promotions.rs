//! Promotions of transactions that are interrupted, repeated or concurrent. Each test moves its fault
//! through all steps of the promotion, and checks that it has met the step that it is about.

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

    async fn promote_fork(&self) -> Result<PromotionStatus> {
        let request = PromotionRequest { name: self.name.clone(), ..PromotionRequest::default() };
        Ok(self.scenario.client.promote_fork(&request).await?.status)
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

/// `test` returns whether it has met its step.
fn run_with_each_delay(test: impl AsyncFn(&Plan, &Producer) -> Result<bool>) {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.create_wide_forks(3, &[]).await?;
        scenario.cluster.wait_for_replay_nodes().await?;
        let (producer, mut has_met_step) = (start_producer(scenario, "producer").await?, false);
        scenario.cluster.get_network().set_send_delay(&get_coordinator(scenario).host, SEND_DELAY);
        for id in 0..DELAY_COUNT {
            has_met_step |= test(&Plan::create(scenario, id).await?, &producer).await?;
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
