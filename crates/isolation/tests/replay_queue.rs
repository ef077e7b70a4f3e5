//! The queue of replays in virtual time, before a resource that sends one response at a time.

use std::time::Duration;

use forklog_isolation::ReplayQueue;
use forklog_simenv::run_test;
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const RESPONSE_DURATION: Duration = Duration::from_millis(5);

#[derive(Default)]
struct Node {
    queue: ReplayQueue,
    resource: Mutex<()>,
    /// The part of a turn that does not use the resource.
    latency: Duration,
}

impl Node {
    /// Returns the replay's duration.
    async fn run_replay(&self, principal_key: u64, response_count: u32) -> Duration {
        let (replay, start_time) = (self.queue.start_replay(principal_key), Instant::now());
        for _ in 0..response_count {
            let _turn = self.queue.wait_for_turn(&replay, 1 << 20).await;
            sleep(self.latency).await;
            let _resource = self.resource.lock().await;
            sleep(RESPONSE_DURATION).await;
        }
        start_time.elapsed()
    }

    /// Returns the duration of 50 responses that start a second after `load`.
    async fn run_replay_beside(&self, load: impl Future) -> Duration {
        let replay = async {
            sleep(Duration::from_secs(1)).await;
            self.run_replay(u64::MAX, 50).await
        };
        tokio::select! {
            biased;
            _ = load => unreachable!("the load is endless"),
            duration = replay => duration,
        }
    }
}

#[test]
fn older_replays_finish_first_and_the_resource_stays_busy() {
    for latency_ms in [0, 25] {
        let durations = run_test(1, async |_| {
            let node = Node { latency: Duration::from_millis(latency_ms), ..Node::default() };
            join_all((0..200).map(|principal_key| node.run_replay(principal_key, 50))).await
        });
        for (index, duration) in (0..).zip(durations) {
            let sequential_duration = RESPONSE_DURATION * 50 * index;
            assert!(
                duration < sequential_duration + Duration::from_secs(5),
                "replay {index} took {duration:?} with a latency of {latency_ms} ms"
            );
        }
    }
}

#[test]
fn principal_with_many_endless_replays_does_not_queue_another() {
    run_test(1, async |_| {
        let node = Node::default();
        let load = join_all((0..200).map(|_| node.run_replay(1, u32::MAX)));
        let duration = node.run_replay_beside(load).await;
        assert!(duration < Duration::from_secs(4), "{duration:?}");
    });
}

#[test]
fn endless_replays_of_many_principals_yield_after_their_quantum() {
    run_test(1, async |_| {
        let node = Node::default();
        let load = join_all((0..200).map(|index| node.run_replay(index % 20, u32::MAX)));
        let duration = node.run_replay_beside(load).await;
        assert!(duration < Duration::from_secs(25), "{duration:?}");
    });
}

#[test]
fn stalled_turns_time_out() {
    run_test(1, async |_| {
        let node = Node::default();
        let stall_turn = async |principal_key| {
            let _turn = node.queue.wait_for_turn(&node.queue.start_replay(principal_key), 1).await;
            std::future::pending::<()>().await;
        };
        let duration = node.run_replay_beside(join_all((0..20).map(stall_turn))).await;
        assert!(duration < Duration::from_secs(1), "{duration:?}");
        assert!(node.queue.take_sample().waiter_counts.is_empty());
    });
}
