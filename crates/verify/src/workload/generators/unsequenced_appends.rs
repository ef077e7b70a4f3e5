//! Pipelines batches that have no producer ID. No sequence check then hides a change of their order.

use std::sync::Arc;

use futures::future::join_all;
use rand::Rng;

use super::episode::{Episode, LogKind};
use crate::history::{Batch, Request};
use crate::workload::client::Client;

const ROUND_COUNT: usize = 4;
const MAXIMUM_PIPELINE_DEPTH: usize = 8;

pub async fn run_episodes(mut client: Client) {
    while client.wait_for_next_episode().await {
        let mut episode = Episode::start(&mut client, "unsequenced", LogKind::ALL).await;
        if episode.create_log().await.is_some() {
            for _ in 0..ROUND_COUNT {
                episode.send_pipeline().await;
                episode.client.wait_for_next_step().await;
            }
            episode.client.read_to_end(&episode.log, 0, i64::MAX).await;
        }
        episode.finish().await;
    }
}

impl Episode<'_> {
    /// Sends each batch once, since a retry could be stored twice.
    async fn send_pipeline(&mut self) {
        let (mut batch, mut requests) = (self.generate_first_batch().await, Vec::new());
        for _ in 0..self.client.random.random_range(2..=MAXIMUM_PIPELINE_DEPTH) {
            let successor = self.generate_successor(&batch);
            let batch = Batch { is_unsequenced: true, ..std::mem::replace(&mut batch, successor) };
            requests.push(Request::Append { partition: 0, batch: Arc::new(batch) });
        }
        let node = self.client.connect_to_leader(&self.log, 0).await;
        for outcome in
            join_all(requests.iter().map(|request| node.execute(&self.log, request))).await
        {
            self.log.update_route(node.node_role, 0, node.node_id, &outcome);
        }
    }
}
