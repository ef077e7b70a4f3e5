//! Drops a name and creates it again, while a producer keeps its sequence, and a consumer its
//! position. Only with `name.reuse` does the consumer need a leader epoch, and can a fork be recreated.

use forklog_client::{FetchOptions, TopicPartition};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::OffsetForLeaderEpochRequest;
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use rand::Rng;

use super::episode::{Episode, LogKind};
use crate::history::{Batch, Request, RequestContext};
use crate::workload::client::Client;
use crate::workload::connection::{NodeConnection, Reply};
use crate::workload::fetch::Fetcher;
use crate::workload::readers::LARGE_READ_BYTES;
use crate::workload::requests::{check_error, get_first, to_topic_name};
use crate::workload::shared::Topic;

/// A stock consumer repeats a fetch or a commit after a retriable error.
const ATTEMPT_COUNT: usize = 3;

/// A consumer at the end of partition 0. Its connections carry the time of that position.
struct Consumer {
    leader: NodeConnection,
    coordinator: NodeConnection,
    fetcher: Fetcher,
}

pub async fn run_episodes(mut client: Client) {
    while client.wait_for_next_episode().await {
        let (label, uses_epochs, reuses_name) = client.choose_value(&[
            ("old-position", false, false),
            ("old-epoch", true, false),
            ("reused-name", true, true),
        ]);
        let mut episode = Episode::start(&mut client, label, LogKind::ALL).await;
        episode.reuses_name = reuses_name;
        episode.recreate_log(uses_epochs).await;
        episode.finish().await;
    }
}

impl Episode<'_> {
    async fn recreate_log(&mut self, uses_epochs: bool) -> Option<()> {
        self.create_log().await?;
        let mut batch = self.generate_first_batch().await;
        self.produce_batch(&batch).await.get_offset()?;
        let mut consumer = self.start_consumer(uses_epochs).await?;
        let position = consumer.fetcher.offsets[&0];

        self.complete_request(&Request::Drop).await;
        if self.client.random.random() {
            consumer.leader.fetch(&self.log, &mut consumer.fetcher).await;
        }
        self.create_log().await?;
        // A consumer that skips the first batch must find another.
        for batch_index in 0.. {
            batch = self.generate_successor(&batch);
            let mut outcome = self.produce_batch(&batch).await;
            if outcome.is_refused() {
                batch = Batch { producer_epoch: batch.producer_epoch + 1, sequence: 0, ..batch };
                outcome = self.produce_batch(&batch).await;
            }
            if outcome.get_offset()? >= position && batch_index > 0 {
                break;
            }
        }

        if uses_epochs {
            self.reconnect_consumer(&mut consumer).await?;
        }
        if consumer.poll_records(&self.log).await {
            self.client.wait_before_retry().await;
            let [leader, _] = self.connect_consumer(consumer.leader.context).await?;
            let _old_leader = std::mem::replace(&mut consumer.leader, leader);
            consumer.fetcher.session = Default::default();
            consumer.poll_records(&self.log).await;
        }
        // Otherwise an old position is below all records, unlike the generated offset.
        if self.reuses_name {
            for _ in 0..ATTEMPT_COUNT {
                consumer.coordinator.execute(&self.log, &self.generate_commit()).await;
            }
        }
        self.inspect_log().await
    }

    /// Returns connections to the leader and the coordinator that no other request uses.
    async fn connect_consumer(&mut self, context: RequestContext) -> Option<[NodeConnection; 2]> {
        self.client.forget_connections();
        let leader = self.client.connect_to_leader(&self.log, 0).await;
        self.client.forget_connections();
        let coordinator = self.client.connect_to_coordinator(&self.group).await;
        self.client.forget_connections();
        Some([leader, coordinator?].map(|node| node.with_context(context)))
    }

    async fn start_consumer(&mut self, uses_epochs: bool) -> Option<Consumer> {
        let mut context = RequestContext::default();
        let [leader, coordinator] = self.connect_consumer(context).await?;
        coordinator.execute(&self.log, &self.create_offset_fetch()).await.get_offset()?;
        let mut fetcher = Fetcher {
            offsets: [(0, 0)].into(),
            partition_max_bytes: LARGE_READ_BYTES,
            uses_session: self.client.random.random(),
            ..Fetcher::default()
        };
        leader.fetch(&self.log, &mut fetcher).await.first()?.get_records()?.runs.last()?;
        if uses_epochs {
            let partition = TopicPartition::new(&self.log.name, 0);
            let last_offset = fetcher.offsets[&0] - 1;
            let fetched = leader.connection.fetch(&partition, last_offset, FetchOptions::default());
            context.leader_epoch = Some(fetched.await.ok()?.batches.first()?.leader_epoch);
        }
        context.position_ns = Some(self.client.shared.recorder.get_time_ns());
        let [leader, coordinator] = [leader, coordinator].map(|node| node.with_context(context));
        if self.client.random.random() {
            coordinator.execute(&self.log, &self.generate_commit()).await;
        }
        Some(Consumer { leader, coordinator, fetcher })
    }

    /// Validates the position as the Java client and librdkafka do, and moves it back to the offset
    /// at which the logs diverge.
    async fn reconnect_consumer(&mut self, consumer: &mut Consumer) -> Option<()> {
        let context = consumer.leader.context;
        [consumer.leader, consumer.coordinator] = self.connect_consumer(context).await?;
        let end_offset = consumer.leader.find_epoch_end(&self.log, context.leader_epoch?).await;
        let position = consumer.fetcher.offsets[&0].min(end_offset.ok()?).max(0);
        consumer.fetcher.offsets.insert(0, position);
        consumer.fetcher.session = Default::default();
        Some(())
    }
}

impl Consumer {
    /// Ends at the error that makes a stock consumer reset its position. Returns whether the node
    /// has referred the consumer to another leader.
    async fn poll_records(&mut self, log: &Topic) -> bool {
        let mut is_referred = false;
        for _ in 0..ATTEMPT_COUNT {
            let outcomes = self.leader.fetch(log, &mut self.fetcher).await;
            if outcomes.iter().any(|outcome| {
                outcome.has_error(ResponseError::OffsetOutOfRange)
                    || outcome.get_records().is_some_and(|records| !records.runs.is_empty())
            }) {
                return false;
            }
            is_referred |= outcomes
                .iter()
                .any(|outcome| outcome.has_error(ResponseError::NotLeaderOrFollower));
            self.leader.get_metadata(log).await;
        }
        is_referred
    }
}

impl NodeConnection {
    async fn find_epoch_end(&self, log: &Topic, leader_epoch: i32) -> Reply<i64> {
        let partition = OffsetForLeaderPartition::default().with_leader_epoch(leader_epoch);
        let topic = OffsetForLeaderTopic::default().with_topic(to_topic_name(&log.name));
        let request = OffsetForLeaderEpochRequest::default()
            .with_replica_id((-1).into())
            .with_topics(vec![topic.with_partitions(vec![partition])]);
        let response = self.send(request).await?;
        let result = get_first(&get_first(&response.topics)?.partitions)?;
        check_error(result.error_code, None, None).map(|()| result.end_offset)
    }
}
