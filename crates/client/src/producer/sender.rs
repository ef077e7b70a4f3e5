//! The producer's task: it builds requests, and handles responses and leader changes.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::HashMap;
use forklog_kafka::protocol::messages::ProduceResponse;
use forklog_kafka::protocol::messages::produce_response::PartitionProduceResponse;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::accumulator::Completion;
use super::window::{Recovery, Window};
use super::{BatchReport, Shared};
use crate::client::{LeaderHint, Router};
use crate::connection::build_produce_request;
use crate::{ClientError, Connection, Result, TopicMetadata, TopicPartition, check_error_code};

pub(super) struct Sender {
    shared: Arc<Shared>,
    /// Indexed like the accumulator's queues.
    partitions: Vec<PartitionState>,
    nodes: BTreeMap<i32, Node>,
    router: Router<usize>,
    events: FuturesUnordered<BoxFuture<'static, Event>>,
    /// The result of the last lookup.
    metadata: Option<Arc<TopicMetadata>>,
}

struct PartitionState {
    partition: TopicPartition,
    route: Route,
    leader_hint: LeaderHint,
    window: Window,
    acknowledgement_time: Option<Instant>,
    /// With `stops_at_failure`, the error of the first batch that failed.
    final_error: Option<ClientError>,
}

#[derive(Clone, Copy, PartialEq)]
enum Route {
    Unknown,
    /// The partition is in the router.
    Pending,
    Leader {
        node_id: i32,
        is_scheduled: bool,
    },
}

#[derive(Default)]
struct Node {
    connection: Option<Connection>,
    is_connecting: bool,
    in_flight_count: usize,
    /// Partitions that may have a batch to send. An entry counts only if the partition's route
    /// still has this node and `is_scheduled`.
    scheduled: VecDeque<usize>,
}

struct SentBatch {
    partition_index: usize,
    batch_id: u64,
}

enum Event {
    Connected { node_id: i32, result: Result<Connection> },
    Responded { node_id: i32, batches: Vec<SentBatch>, result: Result<ProduceResponse> },
}

impl Sender {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            router: Router::new(shared.client.clone()),
            shared,
            partitions: Vec::new(),
            nodes: BTreeMap::new(),
            metadata: None,
            events: FuturesUnordered::new(),
        }
    }

    pub async fn run(mut self) {
        let shared = self.shared.clone();
        let mut linger_timer = pin!(sleep_until(Instant::now()));
        let mut ready_queues = Vec::new();
        loop {
            let linger_deadline = self.collect_ready_queues(&mut ready_queues);
            ready_queues.drain(..).for_each(|index| self.schedule_partition(index));
            self.send_requests();
            if let Some(deadline) = linger_deadline.filter(|time| *time != linger_timer.deadline())
            {
                linger_timer.as_mut().reset(deadline);
            }
            tokio::select! {
                            biased;
                            () = &mut linger_timer, if linger_deadline.is_some() => {
                                shared.accumulator.lock().end_linger(); }
            Some(event) = self.events.next() => self.handle_event(event),
                            (indexes, metadata) = self.router.wait_for_lookup() => {
                                self.update_idle_routes(indexes[0], &metadata);
                                indexes.into_iter().for_each(|index| self.route_partition(index, &metadata));
                            }
                            () = shared.accumulator_changed.notified() => {}
                        }
        }
    }

    /// Returns the next linger deadline.
    fn collect_ready_queues(&mut self, ready_queues: &mut Vec<usize>) -> Option<Instant> {
        let mut accumulator = self.shared.accumulator.lock();
        accumulator.take_ready_queues(ready_queues);
        let new_partitions = accumulator.list_partitions(self.partitions.len());
        self.partitions.extend(new_partitions.map(|partition| PartitionState {
            partition: partition.clone(),
            route: Route::Unknown,
            leader_hint: LeaderHint::default(),
            window: Window::default(),
            acknowledgement_time: None,
            final_error: None,
        }));
        accumulator.get_linger_deadline()
    }

    fn schedule_partition(&mut self, index: usize) {
        let state = &mut self.partitions[index];
        match &mut state.route {
            Route::Unknown => self.look_up_leader(index, false),
            Route::Leader { node_id, is_scheduled: is_scheduled @ false } => {
                *is_scheduled = true;
                self.nodes.entry(*node_id).or_default().scheduled.push_back(index);
            }
            Route::Leader { .. } | Route::Pending => {}
        }
    }

    fn look_up_leader(&mut self, index: usize, has_failed: bool) {
        let state = &mut self.partitions[index];
        state.route = Route::Pending;
        self.router.add_item(&state.partition.topic, index, has_failed);
    }

    /// Applies new `metadata` to the idle partitions of the topic of the partition at `index`. Each would
    /// otherwise fail once at its old leader, which keeps the topic's backoff at its maximum for minutes.
    fn update_idle_routes(&mut self, index: usize, metadata: &Result<Arc<TopicMetadata>>) {
        let Ok(metadata) = metadata else { return };
        if self.metadata.replace(metadata.clone()).is_some_and(|last| Arc::ptr_eq(&last, metadata))
        {
            return;
        }
        let topic = self.partitions[index].partition.topic.clone();
        for PartitionState { partition, route, window, leader_hint, .. } in &mut self.partitions {
            if let Route::Leader { node_id, is_scheduled: false } = route
                && partition.topic == topic
                && window.is_empty()
                && let Ok(entry) = metadata.get_partition(partition.partition)
                && !leader_hint.is_newer_than(entry.leader_epoch)
                && let Some(leader) = entry.leader
            {
                *node_id = leader;
            }
        }
    }

    fn route_partition(&mut self, index: usize, metadata: &Result<Arc<TopicMetadata>>) {
        if self.partitions[index].route != Route::Pending {
            return;
        }
        let partition = self.partitions[index].partition.partition;
        match metadata.clone().and_then(|metadata| metadata.get_leader(partition)) {
            Ok(node_id) => {
                self.partitions[index].route = Route::Leader { node_id, is_scheduled: false };
                self.schedule_partition(index);
            }
            Err(error) if error.is_retriable() && !error.is_unknown_topic() => {
                self.retry_partition(index, &error, self.shared.config.delivery_timeout);
            }
            Err(error) => self.retry_partition(index, &error, Duration::ZERO),
        }
    }

    /// Fails the batches that have reached `max_age`, and looks up the leader for the others. The
    /// partition has no request in flight.
    fn retry_partition(&mut self, index: usize, error: &ClientError, max_age: Duration) {
        // A batch that has waited behind others on a slow link has not been failing for that long.
        let has_progress = self.partitions[index]
            .acknowledgement_time
            .is_some_and(|time| time.elapsed() < max_age);
        let max_age = if has_progress { Duration::MAX } else { max_age };
        if self.partitions[index].window.has_batch_older_than(max_age) {
            self.abandon_window(index, error);
        }
        loop {
            let batch = self.shared.accumulator.lock().take_old_batch(index, max_age);
            let Some(batch) = batch else { break };
            self.complete_batch(index, batch.completion, Err(error.clone()));
        }
        let state = &mut self.partitions[index];
        if state.window.is_empty() && !self.shared.accumulator.lock().has_batches(index) {
            self.shared.client.invalidate_topic_metadata(&state.partition.topic);
            state.route = Route::Unknown;
        } else if let Some(node_id) = state.leader_hint.take_leader() {
            state.route = Route::Leader { node_id, is_scheduled: false };
            // The lookup only updates the idle partitions.
            self.router.add_item(&state.partition.topic, index, true);
            self.schedule_partition(index);
        } else {
            self.look_up_leader(index, true);
        }
    }

    fn abandon_window(&mut self, index: usize, error: &ClientError) {
        for (completion, result) in self.partitions[index].window.abandon_batches(error) {
            self.complete_batch(index, completion, result);
        }
    }

    fn complete_batch(&mut self, index: usize, completion: Completion, result: Result<i64>) {
        let state = &mut self.partitions[index];
        match &result {
            Ok(_) => state.acknowledgement_time = Some(Instant::now()),
            Err(error) if self.shared.config.stops_at_failure => {
                state.final_error.get_or_insert_with(|| error.clone());
            }
            Err(_) => {}
        }
        if let Some(on_delivery) = &self.shared.config.on_delivery {
            on_delivery(&BatchReport {
                partition: &self.partitions[index].partition,
                record_count: completion.record_count as usize,
                result: &result,
            });
        }
        self.shared.memory.add_permits(completion.reserved_byte_count);
        self.shared.accumulator.lock().record_result(completion.batch_id, &result);
        _ = completion.sender.send(result);
    }

    fn send_requests(&mut self) {
        let max_in_flight = self.shared.config.max_in_flight;
        let is_ready = |node: &Node| {
            !node.scheduled.is_empty()
                && !node.is_connecting
                && node.in_flight_count < max_in_flight
        };
        let ready_nodes = self.nodes.iter().filter(|(_, node)| is_ready(node));
        for node_id in ready_nodes.map(|(node_id, _)| *node_id).collect::<Vec<_>>() {
            let Some(connection) = self.get_connection(node_id) else { continue };
            while is_ready(&self.nodes[&node_id]) {
                self.send_request(node_id, &connection);
            }
        }
    }

    /// Returns the node's open connection, or starts to connect once all requests on the previous
    /// connection have failed.
    fn get_connection(&mut self, node_id: i32) -> Option<Connection> {
        let node = self.get_node(node_id);
        node.connection.take_if(|connection| connection.is_closed());
        if node.connection.is_some() || node.in_flight_count > 0 {
            return node.connection.clone();
        }
        node.is_connecting = true;
        let client = self.shared.client.clone();
        self.events.push(Box::pin(async move {
            Event::Connected { node_id, result: client.open_connection(node_id).await }
        }));
        None
    }

    fn get_node(&mut self, node_id: i32) -> &mut Node {
        self.nodes.entry(node_id).or_default()
    }

    fn pop_scheduled_partition(&mut self, node_id: i32) -> Option<usize> {
        loop {
            let index = self.get_node(node_id).scheduled.pop_front()?;
            let route = &mut self.partitions[index].route;
            if *route == (Route::Leader { node_id, is_scheduled: true }) {
                *route = Route::Leader { node_id, is_scheduled: false };
                return Some(index);
            }
        }
    }

    fn send_request(&mut self, node_id: i32, connection: &Connection) {
        let max_size = self.shared.config.max_request_size.max(1);
        let (mut batches, mut size) = (Vec::new(), 0);
        while size < max_size
            && let Some(partition_index) = self.pop_scheduled_partition(node_id)
        {
            if let Some((batch_id, bytes)) = self.take_batch(partition_index) {
                size += bytes.len();
                batches.push((SentBatch { partition_index, batch_id }, bytes));
            }
        }
        if batches.is_empty() {
            return;
        }
        let get_partition = |batch: &SentBatch| &self.partitions[batch.partition_index].partition;
        batches.sort_by(|left, right| get_partition(&left.0).cmp(get_partition(&right.0)));
        let entries = batches.iter().map(|(batch, bytes)| (get_partition(batch), bytes.clone()));
        let response =
            connection.send(&build_produce_request(self.shared.client.get_config(), entries));

        let batches: Vec<_> = batches.into_iter().map(|(batch, _)| batch).collect();
        // A request has one batch of each partition, so further batches join the next request.
        batches.iter().for_each(|batch| self.schedule_remaining_batches(batch.partition_index));
        self.get_node(node_id).in_flight_count += 1;
        self.events.push(Box::pin(async move {
            Event::Responded { node_id, batches, result: response.await }
        }));
    }

    fn schedule_remaining_batches(&mut self, index: usize) {
        if self.partitions[index].window.has_unsent_batches()
            || self.shared.accumulator.lock().has_batches(index)
        {
            self.schedule_partition(index);
        }
    }

    /// Returns the partition's next batch to send or resend.
    fn take_batch(&mut self, index: usize) -> Option<(u64, Bytes)> {
        if let Some(error) = self.partitions[index].final_error.clone() {
            self.retry_partition(index, &error, Duration::ZERO);
            return None;
        }
        let identity = self.shared.get_identity();
        let window = &mut self.partitions[index].window;
        if window.has_failed() {
            return None;
        }
        if window.has_exhausted_epochs(identity) {
            let message = "this producer has exhausted its epochs; create a new producer";
            self.retry_partition(
                index,
                &ClientError::InvalidRequest(message.into()),
                Duration::ZERO,
            );
            return None;
        }
        if let attempt @ Some(_) = window.start_attempt() {
            return attempt;
        }
        if !window.has_capacity() {
            return None;
        }
        let batch = self.shared.accumulator.lock().take_ready_batch(index)?;
        window.push_batch(batch, identity, self.shared.config.compression);
        window.start_attempt()
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Connected { node_id, result } => {
                let node = self.get_node(node_id);
                node.is_connecting = false;
                match result {
                    Ok(connection) => node.connection = Some(connection),
                    Err(error) => {
                        while let Some(index) = self.pop_scheduled_partition(node_id) {
                            self.retry_partition(
                                index,
                                &error,
                                self.shared.config.delivery_timeout,
                            );
                        }
                    }
                }
            }
            Event::Responded { node_id, batches, result } => {
                self.get_node(node_id).in_flight_count -= 1;
                let mut results = result.map(index_results);
                for batch in batches {
                    let state = &mut self.partitions[batch.partition_index];
                    let result = match results.as_mut().map(|all| all.remove(&state.partition)) {
                        Ok(Some(entry)) => {
                            let leader = &entry.current_leader;
                            state.leader_hint.record_leader(*leader.leader_id, leader.leader_epoch);
                            check_error_code(entry.error_code, entry.error_message.as_ref())
                                .map(|()| entry.base_offset)
                        }
                        Ok(None) => Err(ClientError::from_missing_entry(&state.partition)),
                        Err(error) => Err(error.clone()),
                    };
                    self.handle_batch_result(batch, result);
                }
            }
        }
    }

    fn handle_batch_result(&mut self, batch: SentBatch, result: Result<i64>) {
        let index = batch.partition_index;
        self.partitions[index].window.finish_attempt(batch.batch_id, result);
        while let Some((completion, base_offset)) =
            self.partitions[index].window.take_acknowledged_batch()
        {
            self.complete_batch(index, completion, Ok(base_offset));
        }
        let window = &mut self.partitions[index].window;
        if !window.has_failed() {
            self.schedule_remaining_batches(index);
        } else if !window.has_requests_in_flight()
            && let Some(failure) = window.restart()
        {
            match failure.recovery {
                Recovery::Resend => {}
                Recovery::ResendInNewEpoch => window.renumber_batches(self.shared.get_identity()),
                Recovery::Abandon => self.abandon_window(index, &failure.error),
            }
            self.retry_partition(index, &failure.error, self.shared.config.delivery_timeout);
        }
    }
}

fn index_results(response: ProduceResponse) -> HashMap<TopicPartition, PartitionProduceResponse> {
    let mut results = HashMap::default();
    for topic in response.responses {
        let entries = topic.partition_responses.into_iter();
        results.extend(
            entries.map(|entry| (TopicPartition::from_name(&topic.name, entry.index), entry)),
        );
    }
    results
}
