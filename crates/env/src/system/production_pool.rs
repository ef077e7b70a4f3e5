//! Production's threads. Each has its own runtime, so a connection's state stays in one core's cache,
//! and no thread wakes another to share a few short tasks. A busy thread polls its sockets at intervals
//! instead of waking for each event. See `journal/decisions/production-threads.md`.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::task::yield_now;

use super::runtime::{read_clock, start_pool};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Up to this rate of task polls, a thread wakes for each event.
const MAX_LIGHT_POLLS_PER_S: f64 = 8_000.0;
/// From this rate, it wakes every [`MAX_WAKE_INTERVAL`]. The interval is linear between both rates.
const MIN_HEAVY_POLLS_PER_S: f64 = 16_000.0;
const MAX_WAKE_INTERVAL: Duration = Duration::from_micros(500);
/// From this CPU use, a thread takes no new task if another can.
const MIN_OVERLOADED_PERCENT: u32 = 80;
/// An overloaded thread passes one task in each sample to a thread with at most this CPU use.
const MAX_UNDERLOADED_PERCENT: u32 = 40;

/// The alignment gives each thread's counters their own cache lines.
#[repr(align(128))]
struct Worker {
    runtime: Handle,
    /// Since the last sample.
    poll_count: AtomicU32,
    /// Of the last sample.
    cpu_percent: AtomicU32,
    /// The next task that is polled moves. That is most likely one that runs often.
    is_move_due: AtomicBool,
}

#[derive(Clone)]
pub(super) struct ProductionPool(Arc<[Worker]>);

impl ProductionPool {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let start_worker = |_| {
            let (poll_count, cpu_percent, is_move_due) = Default::default();
            let runtime = start_pool("production", 1, || ())?;
            Ok(Worker { runtime, poll_count, cpu_percent, is_move_due })
        };
        let pool = Self((0..thread_count).map(start_worker).collect::<io::Result<_>>()?);
        for (index, worker) in pool.0.iter().enumerate() {
            worker.runtime.spawn(pool.clone().pace_worker(index));
        }
        Ok(pool)
    }

    pub fn spawn(&self, task: BoxFuture<'static, ()>) {
        let index = self.select_worker(|worker| {
            let is_overloaded = worker.cpu_percent.load(Relaxed) >= MIN_OVERLOADED_PERCENT;
            (is_overloaded, worker.runtime.metrics().num_alive_tasks())
        });
        self.spawn_on_worker(index, task);
    }

    fn select_worker<K: Ord>(&self, get_key: impl Fn(&Worker) -> K) -> usize {
        (0..self.0.len()).min_by_key(|&index| get_key(&self.0[index])).expect("a pool has a thread")
    }

    fn find_idlest_worker(&self) -> usize {
        self.select_worker(|worker| worker.cpu_percent.load(Relaxed))
    }

    /// The sockets of a task that moves stay registered with their runtime, which then wakes it.
    fn spawn_on_worker(&self, index: usize, task: BoxFuture<'static, ()>) {
        let (pool, mut task) = (self.clone(), Some(task));
        self.0[index].runtime.spawn(poll_fn(move |context| {
            let worker = &pool.0[index];
            worker.poll_count.fetch_add(1, Relaxed);
            if let Some(task) = task.take_if(|_| worker.is_move_due.load(Relaxed)) {
                worker.is_move_due.store(false, Relaxed);
                pool.spawn_on_worker(pool.find_idlest_worker(), task);
            }
            task.as_mut().map_or(Poll::Ready(()), |task| task.as_mut().poll(context))
        }));
    }

    /// Runs on the thread of the worker at `index`.
    async fn pace_worker(self, index: usize) {
        let (worker, mut wake_interval) = (&self.0[index], Duration::ZERO);
        let read_cpu_time = || read_clock(libc::CLOCK_THREAD_CPUTIME_ID);
        loop {
            let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
            if wake_interval.is_zero() {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
            while start_time.elapsed() < SAMPLE_INTERVAL {
                run_ready_tasks_and_sleep(wake_interval).await;
            }
            let duration = start_time.elapsed();
            let poll_rate = f64::from(worker.poll_count.swap(0, Relaxed)) / duration.as_secs_f64();
            wake_interval = compute_wake_interval(poll_rate);
            let cpu_time = read_cpu_time() - start_cpu_time;
            let cpu_percent = (100.0 * cpu_time.div_duration_f64(duration)) as u32;
            worker.cpu_percent.store(cpu_percent, Relaxed);
            let min_cpu_percent = self.0[self.find_idlest_worker()].cpu_percent.load(Relaxed);
            let is_unbalanced =
                cpu_percent >= MIN_OVERLOADED_PERCENT && min_cpu_percent <= MAX_UNDERLOADED_PERCENT;
            worker.is_move_due.store(is_unbalanced, Relaxed);
        }
    }
}

fn compute_wake_interval(polls_per_s: f64) -> Duration {
    let load =
        (polls_per_s - MAX_LIGHT_POLLS_PER_S) / (MIN_HEAVY_POLLS_PER_S - MAX_LIGHT_POLLS_PER_S);
    MAX_WAKE_INTERVAL.mul_f64(load.clamp(0.0, 1.0))
}

/// Blocks the thread for what remains of `interval`. The runtime takes it for busy, so an event that
/// arrives meanwhile costs its sender no system call.
async fn run_ready_tasks_and_sleep(interval: Duration) {
    let start_time = Instant::now();
    // The first yield polls the sockets and timers, and the second runs the tasks that this has woken.
    yield_now().await;
    yield_now().await;
    std::thread::sleep(interval.saturating_sub(start_time.elapsed()));
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn only_a_high_poll_rate_delays_wakeups() {
        let intervals = [6_000.0, 12_000.0, 90_000.0].map(compute_wake_interval);
        assert_eq!(intervals, [Duration::ZERO, MAX_WAKE_INTERVAL / 2, MAX_WAKE_INTERVAL]);
    }

    #[test]
    fn moved_task_keeps_its_socket() {
        let (pool, (sender, thread_ids)) = (ProductionPool::start(2).unwrap(), mpsc::channel());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let report_reads = async move {
            let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
            while tokio::io::AsyncReadExt::read_u8(&mut stream).await.is_ok() {
                sender.send(std::thread::current().id()).unwrap();
            }
        };
        pool.spawn_on_worker(1, Box::pin(report_reads));
        let mut stream = listener.accept().unwrap().0;
        let mut get_reading_thread = || {
            io::Write::write_all(&mut stream, &[0]).unwrap();
            thread_ids.recv().unwrap()
        };
        let first_thread = get_reading_thread();
        assert_eq!(get_reading_thread(), first_thread);
        // The end of a sample can withdraw the request.
        while get_reading_thread() == first_thread {
            pool.0[1].is_move_due.store(true, Relaxed);
        }
        assert_ne!(get_reading_thread(), first_thread);
    }
}
