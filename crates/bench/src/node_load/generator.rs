//! The built-in generator: threads that each poll their own sockets. It does not retry, so any
//! error, also a change of leader, ends the run.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use forklog_client::Client;
use futures::future::try_join_all;
use mio::{Events, Poll, Token};
use parking_lot::RwLock;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::consumer::FetchSession;
use super::producer::ProducerConnection;
use super::report::LoadResults;
use super::{DRAIN_TIMEOUT, LoadPlan};
use crate::checker::SendLog;
use crate::plan::Share;
use crate::shipment::BODIES;
use crate::timeline::RunClock;

/// A thread sleeps between polls instead of waiting for its sockets, so no message pays for a
/// wake-up. A send and a receipt are each late by up to this time, which counts as latency.
const POLL_INTERVAL: Duration = Duration::from_micros(200);
const READ_BUFFER_SIZE: usize = 256 << 10;

/// What the threads share.
struct RunState {
    /// By partition ID and producer index. They are complete once `sending_thread_count` is 0.
    send_logs: RwLock<BTreeMap<u32, Vec<SendLog>>>,
    sending_thread_count: AtomicUsize,
    has_failed: AtomicBool,
}

struct GeneratorThread {
    plan: Arc<LoadPlan>,
    /// For each of this thread's producers, one for each leader. The index is the token.
    producers: Vec<ProducerConnection>,
    /// Their tokens follow those of `producers`.
    sessions: Vec<FetchSession>,
    poll: Poll,
    events: Events,
    next_poll_time: Duration,
    buffer: Vec<u8>,
    random: SmallRng,
    results: LoadResults,
}

pub struct Generator {
    plan: Arc<LoadPlan>,
    threads: Vec<GeneratorThread>,
}

impl Generator {
    pub async fn connect(
        client: &Client,
        plan: &Arc<LoadPlan>,
        thread_count: u32,
    ) -> anyhow::Result<Self> {
        LazyLock::force(&BODIES);
        let shares = Share::ALL.split(thread_count.min(plan.workload.producers));
        let threads = shares.map(|share| GeneratorThread::connect(client, plan.clone(), share));
        Ok(Self { plan: plan.clone(), threads: try_join_all(threads).await? })
    }

    pub async fn run(self, clock: RunClock) -> anyhow::Result<LoadResults> {
        let empty_logs = vec![SendLog::default(); self.plan.workload.producers as usize];
        let send_logs =
            self.plan.layout.partitions.iter().map(|entry| (entry.id, empty_logs.clone()));
        let state = Arc::new(RunState {
            send_logs: RwLock::new(send_logs.collect()),
            sending_thread_count: self.threads.len().into(),
            has_failed: false.into(),
        });
        let tasks = self.threads.into_iter().map(|mut thread| {
            let state = state.clone();
            tokio::task::spawn_blocking(move || {
                let result =
                    thread.send_records(&state, clock).and_then(|()| thread.drain(&state, clock));
                state.has_failed.fetch_or(result.is_err(), Ordering::Relaxed);
                result.map(|()| thread)
            })
        });
        let threads = try_join_all(tasks).await?.into_iter().collect::<anyhow::Result<Vec<_>>>()?;

        let (send_logs, mut first_checkers) = (state.send_logs.read(), BTreeMap::new());
        for FetchSession { partition_id, checker, .. } in
            threads.iter().flat_map(|thread| &thread.sessions)
        {
            let first_checker = *first_checkers.entry(partition_id).or_insert(checker);
            checker
                .check_completeness(&send_logs[partition_id])
                .and_then(|()| checker.check_agreement(first_checker))
                .with_context(|| format!("partition {partition_id} failed a check"))?;
        }
        let mut results = LoadResults::default();
        threads.iter().for_each(|thread| results.merge(&thread.results));
        Ok(results)
    }
}

impl GeneratorThread {
    async fn connect(client: &Client, plan: Arc<LoadPlan>, share: Share) -> anyhow::Result<Self> {
        let mut producers = Vec::new();
        for producer_index in share.select_items(plan.workload.producers) {
            let identity = client.init_producer_id().await.context("cannot get a producer ID")?;
            for address in &plan.layout.leader_addresses {
                producers.push(ProducerConnection::open(&plan, address, producer_index, identity)?);
            }
        }
        let mut sessions = (plan.layout.partitions.iter())
            .flat_map(|partition| std::iter::repeat_n(partition, partition.session_count as usize))
            .skip(share.index as usize)
            .step_by(share.count as usize)
            .map(|partition| FetchSession::open(&plan, partition))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let poll = Poll::new()?;
        let connections = (producers.iter_mut().map(|producer| &mut producer.connection))
            .chain(sessions.iter_mut().map(|session| &mut session.connection));
        for (index, connection) in connections.enumerate() {
            connection.register(poll.registry(), Token(index))?;
        }
        Ok(Self {
            events: Events::with_capacity(producers.len() + sessions.len()),
            random: SmallRng::seed_from_u64(plan.workload.seed ^ (u64::from(share.index) << 32)),
            next_poll_time: Duration::ZERO,
            buffer: vec![0; READ_BUFFER_SIZE],
            results: LoadResults::default(),
            plan,
            producers,
            sessions,
            poll,
        })
    }

    /// Follows this thread's part of one Poisson process until the end of the measured phase.
    fn send_records(&mut self, state: &RunState, clock: RunClock) -> anyhow::Result<()> {
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        let plan = self.plan.clone();
        let (layout, leader_count) = (&plan.layout, plan.layout.leader_addresses.len());
        let key_distribution = WeightedIndex::new(layout.keys.iter().map(|key| key.records_per_s))?;
        let producer_count = self.producers.len() / leader_count;
        let producer_share = producer_count as f64 / f64::from(plan.workload.producers);
        let rate = key_distribution.total_weight() * producer_share;
        let mut time = Duration::ZERO;
        loop {
            time += Duration::from_secs_f64(-(1.0 - self.random.random::<f64>()).ln() / rate);
            if time >= plan.phase.end || state.has_failed.load(Ordering::Relaxed) {
                return Ok(());
            }
            // Each poll is followed by the records that were due at its start.
            while time + POLL_INTERVAL > self.next_poll_time {
                self.poll_sockets(clock)?;
            }
            let key_index = self.random.sample(&key_distribution);
            let partition = &layout.partitions[layout.keys[key_index].partition_index];
            let index = self.random.random_range(0..producer_count) * leader_count;
            let producer = &mut self.producers[index + partition.leader_index];
            producer.add_record(&plan, partition, key_index as u32, time);
            producer.send_requests(clock).context("an append failed")?;
            if plan.phase.contains(&time) {
                self.results.scheduling_delay.record(clock.get_time() - time);
            }
        }
    }

    /// Waits for all acknowledgements, and then until every acknowledged record is delivered.
    fn drain(&mut self, state: &RunState, clock: RunClock) -> anyhow::Result<()> {
        self.poll_until(state, clock, "acknowledged", |thread| {
            !thread.producers.iter().any(ProducerConnection::has_pending_records)
        })?;
        // In steps, since the last deliveries are still timed.
        for index in 0..self.producers.len() {
            let producer = &mut self.producers[index];
            for (partition_id, progress) in std::mem::take(&mut producer.partitions) {
                let mut send_logs = state.send_logs.write();
                let logs = send_logs.get_mut(&partition_id).expect("the partition is loaded");
                logs[producer.producer_index as usize] = progress.send_log;
            }
            if clock.get_time() >= self.next_poll_time {
                self.poll_sockets(clock)?;
            }
        }
        state.sending_thread_count.fetch_sub(1, Ordering::Release);
        self.poll_until(state, clock, "delivered", |thread| {
            state.sending_thread_count.load(Ordering::Acquire) == 0
                && thread.sessions.iter().all(|session| {
                    session.checker.is_caught_up(&state.send_logs.read()[&session.partition_id])
                })
        })
    }

    /// Also returns if another thread has failed.
    fn poll_until(
        &mut self,
        state: &RunState,
        clock: RunClock,
        outcome: &str,
        is_complete: impl Fn(&Self) -> bool,
    ) -> anyhow::Result<()> {
        while !is_complete(self) && !state.has_failed.load(Ordering::Relaxed) {
            ensure!(
                clock.get_time() < self.plan.phase.end + DRAIN_TIMEOUT,
                "a record was not {outcome} within {DRAIN_TIMEOUT:?} of the last send"
            );
            self.poll_sockets(clock)?;
        }
        Ok(())
    }

    fn poll_sockets(&mut self, clock: RunClock) -> anyhow::Result<()> {
        clock.block_until(self.next_poll_time);
        self.next_poll_time = clock.get_time() + POLL_INTERVAL;
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        for Token(index) in self.events.iter().map(|event| event.token()) {
            let (buffer, results) = (&mut self.buffer, &mut self.results);
            match index.checked_sub(self.producers.len()) {
                None => self.producers[index]
                    .handle_event(buffer, clock, results)
                    .context("an append failed")?,
                Some(index) => {
                    let session = &mut self.sessions[index];
                    let result = session.handle_event(&self.plan, buffer, clock, results);
                    result.with_context(|| {
                        format!("cannot read partition {}", session.partition_id)
                    })?
                }
            }
        }
        Ok(())
    }
}
