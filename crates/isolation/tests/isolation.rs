//! The controller and the fair queue in virtual time.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use forklog_isolation::{
    FairQueue, FeedbackLimit, FeedbackOptions, LatencyMonitor, Pacer, ProbeSchedule,
};
use forklog_simenv::run_test;
use futures::FutureExt;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

const STEP: Duration = Duration::from_millis(1);
const OPTIONS: FeedbackOptions = FeedbackOptions {
    min_limit: 0.01,
    initial_limit: 1.0,
    max_limit: 8.0,
    margin: Duration::from_micros(500),
};

/// Runs backlogged nodes on one device for a minute, and returns their limits. `compute_latency_ms`
/// takes the second and the sum of the nodes' limits. Node `i` starts at second `5 * i`.
fn compute_limits(
    options: FeedbackOptions,
    node_count: usize,
    compute_latency_ms: fn(u64, f64) -> f64,
) -> Vec<f64> {
    run_test(1, async |_| {
        let (monitor, start_time) = (LatencyMonitor::new(ProbeSchedule::new(0)), Instant::now());
        let mut limits: Vec<_> = (0..node_count).map(|_| FeedbackLimit::new(options)).collect();
        while start_time.elapsed() < Duration::from_secs(60) {
            let (now, second) = (Instant::now(), start_time.elapsed().as_secs());
            let compute_load = |limit: &mut FeedbackLimit| {
                limit.record_usage(limit.get_limit() * STEP.as_secs_f64());
                limit.compute_limit(now, &monitor)
            };
            let load = limits.iter_mut().take(1 + second as usize / 5).map(compute_load).sum();
            let latency = Duration::from_secs_f64(compute_latency_ms(second, load) / 1000.0);
            monitor.record_latency(now, latency);
            sleep(STEP).await;
        }
        limits.iter().map(FeedbackLimit::get_limit).collect()
    })
}

#[test]
fn limit_settles_where_the_latency_has_risen_by_the_margin() {
    let limit = compute_limits(OPTIONS, 1, |_, load| 2.0 + 0.5 * load)[0];
    assert!((0.9..1.15).contains(&limit), "{limit}");
}

#[test]
fn limit_answers_a_delay_of_few_operations() {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let compute_latency_ms = |_, load| match COUNT.fetch_add(1, Relaxed) % 50 {
        0 => 2.0 + 10.0 * load,
        _ => 2.0,
    };
    let limit = compute_limits(OPTIONS, 1, compute_latency_ms)[0];
    assert!((0.11..0.16).contains(&limit), "{limit}");
}

#[test]
fn limit_ignores_stalls_that_no_probe_sees() {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let compute_latency_ms =
        |_, _| if COUNT.fetch_add(1, Relaxed) % 1000 == 300 { 200.0 } else { 2.0 };
    assert!(compute_limits(OPTIONS, 1, compute_latency_ms)[0] > 6.0);
}

#[test]
fn limit_is_the_same_on_a_slower_machine() {
    let limit = compute_limits(OPTIONS, 1, |_, load| 8.0 + load)[0];
    let slow_limit = compute_limits(OPTIONS, 1, |_, load| 4.0 * (8.0 + load))[0];
    assert!((0.8..1.25).contains(&(limit / slow_limit)), "{limit} {slow_limit}");
}

#[test]
fn limit_ignores_latency_that_the_work_does_not_cause() {
    let limit = compute_limits(OPTIONS, 1, |second, _| if second < 30 { 1.0 } else { 20.0 })[0];
    assert_eq!(limit, OPTIONS.max_limit);
}

#[test]
fn baseline_does_not_follow_a_lasting_load() {
    let limit = compute_limits(OPTIONS, 1, |_, load| 1.0 + 20.0 * load)[0];
    assert!((0.06..0.09).contains(&limit), "{limit}");
}

#[test]
fn nodes_on_one_device_converge_to_equal_limits() {
    let limits = compute_limits(OPTIONS, 4, |_, load| 1.0 + load);
    assert!(limits.iter().all(|limit| (0.22..0.38).contains(limit)), "{limits:?}");
}

#[test]
fn limit_stays_near_the_load() {
    let limit = run_test(1, async |_| {
        let (monitor, mut limit) =
            (LatencyMonitor::new(ProbeSchedule::new(0)), FeedbackLimit::new(OPTIONS));
        for _ in 0..10_000 {
            limit.compute_limit(Instant::now(), &monitor);
            limit.record_usage(STEP.as_secs_f64());
            monitor.record_latency(Instant::now(), STEP);
            sleep(STEP).await;
        }
        limit.get_limit()
    });
    assert!((1.2..1.7).contains(&limit), "{limit}");
}

#[test]
fn backlogged_principals_get_equal_cost() {
    let served_costs = run_test(1, async |_| {
        let (queue, served_costs) = (FairQueue::new(0), [Cell::new(0), Cell::new(0)]);
        let request_forever = async |(principal, cost): (u64, u64)| loop {
            let _turn = queue.wait_for_turn(principal, cost).await;
            sleep(STEP * cost as u32).await;
            served_costs[principal as usize].update(|total| total + cost);
        };
        // The first principal has 20 times the requests, each of 5 times the cost.
        let requests = std::iter::repeat_n((0, 5), 40).chain([(1, 1); 2]);
        let _ = timeout(Duration::from_secs(10), join_all(requests.map(request_forever))).await;
        served_costs.map(Cell::into_inner)
    });
    assert!(served_costs[0].abs_diff(served_costs[1]) < 20, "{served_costs:?}");
}

#[test]
fn principal_goes_first_after_an_idle_time_until_its_credit_is_used() {
    let waits = run_test(1, async |_| {
        let (queue, waits) = (FairQueue::new(2), RefCell::new(Vec::new()));
        let take_turn = async |principal| {
            let _turn = queue.wait_for_turn(principal, 1).await;
            sleep(STEP).await;
        };
        let request_forever = async |principal| loop {
            take_turn(principal).await;
        };
        let request_in_bursts = async {
            for _ in 0..2 {
                sleep(Duration::from_secs(2)).await;
                for _ in 0..3 {
                    let start_time = Instant::now();
                    take_turn(1000).await;
                    waits.borrow_mut().push(start_time.elapsed() < 10 * STEP);
                }
            }
        };
        let backlog = join_all((0..100).map(request_forever));
        let _ = timeout(Duration::from_secs(10), join(backlog, request_in_bursts)).await;
        waits.into_inner()
    });
    assert_eq!(waits, [true, true, false, true, true, false]);
}

#[test]
fn work_on_credit_passes_a_waiting_turn_within_a_share_of_the_limit() {
    run_test(1, async |_| {
        let (queue, mut pacer) = (FairQueue::new(2), Pacer::default());
        let _holder = queue.wait_for_turn(0, 1).await;
        let mut try_start = |principal| {
            queue.try_bypass(principal, 1, || {
                pacer.reserve_early_start(Instant::now(), Instant::now(), 2 * STEP).is_some()
            })
        };
        assert_eq!([1, 1, 1].map(&mut try_start), [true, true, false], "the credit is 2");
        assert_eq!([2, 3].map(&mut try_start), [true, false], "the burst is 20 ms");
        sleep(8 * STEP).await;
        assert_eq!([3, 4].map(&mut try_start), [true, false]);
    });
}

#[test]
fn cancelled_turn_costs_nothing_and_blocks_nobody() {
    run_test(1, async |_| {
        let queue = FairQueue::new(0);
        let holder = queue.wait_for_turn(0, 1).await;
        assert!(queue.wait_for_turn(1, 1000).now_or_never().is_none());
        let mut waiters = [0, 1].map(|principal| Box::pin(queue.wait_for_turn(principal, 1)));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(holder);
        let [mut first, second] = waiters;
        assert!((&mut first).now_or_never().is_none());
        // It has the turn, and is dropped before it is polled.
        drop(second);
        assert!(first.now_or_never().is_some());
        assert!(!queue.has_waiters());
    });
}

#[test]
fn alignment_moves_the_probes_of_every_clone() {
    forklog_simenv::run_test(1, async |_| {
        let schedule = ProbeSchedule::new(0);
        let clone = schedule.clone();
        tokio::time::sleep(Duration::from_millis(2500)).await;
        let now = Instant::now();
        assert_eq!(clone.find_probe_end(now), None);
        schedule.align_probes(7010);
        assert_eq!(clone.find_probe_end(now), Some(now + Duration::from_millis(50)));
    });
}
