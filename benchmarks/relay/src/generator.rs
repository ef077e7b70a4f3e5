//! Open-loop producers and long-polling consumers, with Kafka's limits on requests in flight.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use mio::{Events, Poll};
use rand::Rng;

use crate::produce_queue::{ProduceQueue, RequestPattern};
use crate::report::Report;
use crate::wire::*;

pub const FAN_OUT: usize = 4;
const PARTITIONS_PER_GROUP: usize = 20;
const BODY_BYTES: usize = RECORD_BYTES - RecordHeader::SIZE;

#[derive(clap::Args)]
pub struct Options {
    /// HOST:PORT of every server, in the same order everywhere
    #[arg(long, value_delimiter = ',', required = true)]
    servers: Vec<String>,
    #[arg(long, default_value_t = 0)]
    worker_index: usize,
    #[arg(long, default_value_t = 1)]
    worker_count: usize,
    #[arg(long)]
    partitions: NonZeroUsize,
    /// Of all workers together, like the rate; a multiple of --worker-count
    #[arg(long)]
    producers: NonZeroUsize,
    /// A record counts as 1,000 bytes
    #[arg(long)]
    ingest_mb_s: f64,
    #[arg(long, value_enum, default_value = "java")]
    request_pattern: RequestPattern,
    /// Brokers that a producer sees in each server; each has its own connection and request window
    #[arg(long, default_value = "1")]
    brokers_per_node: NonZeroUsize,
    /// The start of the warm-up, in epoch seconds [default: once connected]
    #[arg(long)]
    start_at: Option<u32>,
    #[arg(long, default_value_t = 3)]
    warmup_s: u32,
    #[arg(long, default_value_t = 10)]
    phase_s: u32,
    /// Time for the last deliveries; a single worker ends as soon as it has all
    #[arg(long, default_value_t = 2)]
    drain_s: u32,
}

/// The next sequence, by partition and producer ID.
type Sequences = BTreeMap<usize, Vec<u64>>;

struct Generator {
    options: Options,
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    /// First one for each of `queues`, and then one for each of `subscriptions`.
    connections: Vec<Connection>,
    /// For each local producer, one for each broker.
    queues: Vec<ProduceQueue>,
    subscriptions: Vec<Sequences>,
    unconfirmed_subscription_count: usize,
    /// The same in every record and worker.
    body: [u8; BODY_BYTES],
    phase_start_us: u64,
    report: Report,
}

fn get_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

fn convert_to_us(seconds: u32) -> u64 {
    u64::from(seconds) * 1_000_000
}

fn create_sequences(partitions: impl Iterator<Item = usize>, options: &Options) -> Sequences {
    partitions.map(|partition| (partition, vec![0; options.producers.get()])).collect()
}

/// Every record is checked, but only this worker's are timed, on one clock.
pub fn run_generator(options: Options) -> anyhow::Result<()> {
    let Options { worker_index, worker_count, producers, ingest_mb_s, .. } = options;
    ensure!(
        worker_index < worker_count,
        "--worker-index {worker_index} must be below --worker-count"
    );
    ensure!(
        producers.get().is_multiple_of(worker_count),
        "--producers {producers} must be a multiple of --worker-count {worker_count}"
    );
    ensure!(worker_count == 1 || options.start_at.is_some(), "several workers need --start-at");
    ensure!(
        (0.001..=1e5).contains(&ingest_mb_s),
        "--ingest-mb-s must be from 0.001 to 100000, but is {ingest_mb_s}"
    );
    let mut generator = Generator::connect(options)?;
    generator.run_load()?;
    println!("{}", serde_json::to_string(&generator.report)?);
    Ok(())
}

impl Generator {
    /// Returns once the servers have confirmed every subscription.
    fn connect(options: Options) -> anyhow::Result<Self> {
        let (node_count, partition_count) = (options.servers.len(), options.partitions.get());
        let (poll, mut connections, mut subscriptions) = (Poll::new()?, Vec::new(), Vec::new());
        let broker_count = node_count * options.brokers_per_node.get();
        let queue_count = options.producers.get() / options.worker_count * broker_count;
        for (index, address) in options.servers.iter().cycle().take(queue_count).enumerate() {
            connections.push(Connection::connect(address, poll.registry(), index)?);
        }
        let group_count = partition_count.div_ceil(PARTITIONS_PER_GROUP) * FAN_OUT;
        for group in (options.worker_index..group_count).step_by(options.worker_count) {
            let start = group / FAN_OUT * PARTITIONS_PER_GROUP;
            let end = partition_count.min(start + PARTITIONS_PER_GROUP);
            for first_partition in (start..end).take(node_count) {
                let address = &options.servers[first_partition % node_count];
                let mut connection =
                    Connection::connect(address, poll.registry(), connections.len())?;
                let partitions = (first_partition..end).step_by(node_count);
                for partition in partitions.clone() {
                    connection.queue_frame(SUBSCRIBE, partition as u64, &[]);
                }
                connection.queue_frame(FETCH, 0, &[]);
                connection.flush();
                connections.push(connection);
                subscriptions.push(create_sequences(partitions, &options));
            }
        }
        let mut generator = Self {
            events: Events::with_capacity(connections.len()),
            buffer: vec![0; READ_BUFFER_BYTES],
            queues: (0..queue_count).map(|_| ProduceQueue::default()).collect(),
            unconfirmed_subscription_count: subscriptions.iter().map(BTreeMap::len).sum(),
            body: std::array::from_fn(|index| index as u8),
            phase_start_us: 0,
            report: Report::default(),
            options,
            poll,
            connections,
            subscriptions,
        };
        while generator.unconfirmed_subscription_count > 0 {
            generator.poll_connections()?;
        }
        Ok(generator)
    }

    fn run_load(&mut self) -> anyhow::Result<()> {
        let Options { worker_index, worker_count, partitions, request_pattern, .. } = self.options;
        let connected_us = get_time_us();
        let start_us = self.options.start_at.map_or(connected_us, convert_to_us);
        ensure!(start_us >= connected_us, "--start-at passed before the generator had connected");
        self.phase_start_us = start_us + convert_to_us(self.options.warmup_s);
        let phase_end_us = self.phase_start_us + convert_to_us(self.options.phase_s);
        let producer_count = self.options.producers.get() / worker_count;
        let broker_count = self.queues.len() / producer_count;
        let mean_interval_us = 1000.0 * worker_count as f64 / self.options.ingest_mb_s;
        let mut sequences = create_sequences(0..partitions.get(), &self.options);
        let (mut random, mut next_arrival_us) = (rand::rng(), start_us as f64);

        while get_time_us() < phase_end_us + convert_to_us(self.options.drain_s) {
            self.poll_connections()?;
            let now_us = get_time_us();
            while next_arrival_us < now_us.min(phase_end_us) as f64 {
                let partition = random.random_range(0..partitions.get());
                let producer_index = random.random_range(0..producer_count);
                let producer_id = producer_index * worker_count + worker_index;
                let sequence = &mut sequences.get_mut(&partition).expect("it has all")[producer_id];
                let scheduled_us = next_arrival_us as u64;
                let header =
                    RecordHeader { partition, producer_id, sequence: *sequence, scheduled_us };
                *sequence += 1;
                let queue =
                    &mut self.queues[producer_index * broker_count + partition % broker_count];
                queue.add_record(header, &self.body, request_pattern);
                next_arrival_us -= mean_interval_us * (1.0 - random.random::<f64>()).ln();
                self.report.sent_records += 1;
            }
            self.send_requests(now_us);
            let has_all = self.report.received_records == self.report.sent_records * FAN_OUT as u64;
            if worker_count == 1 && now_us >= phase_end_us && has_all {
                break;
            }
        }
        Ok(())
    }

    fn send_requests(&mut self, now_us: u64) {
        for (queue, connection) in self.queues.iter_mut().zip(&mut self.connections) {
            while let Some(payload) = queue.take_request(now_us) {
                connection.queue_frame(PRODUCE, 0, &payload);
                connection.flush();
                self.report.produce_requests += 1;
            }
        }
    }

    fn poll_connections(&mut self) -> anyhow::Result<()> {
        self.poll.poll(&mut self.events, Some(Duration::from_millis(1)))?;
        for index in Vec::from_iter(self.events.iter().map(|event| event.token().0)) {
            for frame in self.connections[index].read_frames(&mut self.buffer) {
                match frame.kind {
                    PRODUCE_RESPONSE => self.queues[index].complete_request(),
                    SUBSCRIBE_RESPONSE => self.unconfirmed_subscription_count -= 1,
                    FETCH_RESPONSE => {
                        self.check_records(index - self.queues.len(), &frame.payload)?;
                        self.connections[index].queue_frame(FETCH, 0, &[]);
                    }
                    kind => bail!("unexpected frame kind {kind}"),
                }
            }
            self.connections[index].flush();
            ensure!(!self.connections[index].is_closed, "a server closed connection {index}");
        }
        Ok(())
    }

    /// Checks that each producer's records arrive intact, once and in order.
    fn check_records(&mut self, subscription_index: usize, records: &[u8]) -> anyhow::Result<()> {
        let (now_us, sequences) = (get_time_us(), &mut self.subscriptions[subscription_index]);
        self.report.fetch_responses += 1;
        for record in records.chunks(RECORD_BYTES) {
            ensure!(record.get(RecordHeader::SIZE..) == Some(&self.body), "a record is corrupt");
            let header = RecordHeader::decode(record);
            let sequence = (sequences.get_mut(&header.partition))
                .and_then(|sequences| sequences.get_mut(header.producer_id))
                .filter(|sequence| **sequence == header.sequence)
                .with_context(|| format!("{header:?} is misplaced or out of order"))?;
            *sequence += 1;
            self.report.received_records += 1;
            let is_local =
                header.producer_id % self.options.worker_count == self.options.worker_index;
            if is_local && header.scheduled_us >= self.phase_start_us {
                self.report.record_latency(now_us.saturating_sub(header.scheduled_us));
            }
        }
        Ok(())
    }
}
