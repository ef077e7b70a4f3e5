//! The scheduler in virtual time, on a model disk where each read in flight delays a sync.

use std::cell::Cell;
use std::time::Duration;

use forklog_simenv::run_test;
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::*;

const READ_DURATION: Duration = Duration::from_millis(2);
const RUN_DURATION: Duration = Duration::from_secs(10);

fn get_fork_requester(principal: u64, fork_id: u64) -> Requester {
    Requester::Reader(ReadClass::Fork { principal, fork_id })
}

/// Runs one closed-loop reader for each requester, and returns their read counts. After a second
/// without readers, each sync is delayed by `sync_delay_per_read`; `None` means no syncs.
fn count_reads(requesters: &[Requester], sync_delay_per_read: Option<Duration>) -> Vec<u32> {
    run_test(1, async |_| {
        let monitor = Arc::new(SyncMonitor::default());
        let scheduler = IoScheduler::new(monitor.clone());
        let counts = vec![Cell::new(0); requesters.len()];
        let started_count = Cell::new(0);
        let read_forever = async |(requester, count): (&Requester, &Cell<u32>)| {
            sleep(Duration::from_secs(1)).await;
            while let Ok(_permit) = scheduler.acquire_permit(*requester).await {
                started_count.update(|count| count + 1);
                sleep(READ_DURATION).await;
                count.update(|count| count + 1);
            }
        };
        let sync_forever = async {
            while let Some(delay) = sync_delay_per_read {
                monitor.production.record_activity(Instant::now());
                monitor.record_sync_start();
                started_count.set(0);
                sleep(READ_DURATION).await;
                sleep(delay * started_count.get()).await;
                monitor.record_sync_end();
            }
        };
        let readers = join_all(requesters.iter().zip(&counts).map(read_forever));
        let run = futures::future::join(readers, sync_forever);
        assert!(timeout(RUN_DURATION + Duration::from_secs(1), run).await.is_err());
        counts.iter().map(Cell::get).collect()
    })
}

fn compute_mean_depth(requester: Requester, sync_delay_per_read: Option<Duration>) -> f64 {
    let read_count: u32 = count_reads(&[requester; 32], sync_delay_per_read).iter().sum();
    (READ_DURATION * read_count).div_duration_f64(RUN_DURATION)
}

#[test]
fn adapts_the_fork_depth_to_its_effect_on_syncs() {
    let compute_depth = |delay_ms: Option<u64>| {
        compute_mean_depth(get_fork_requester(1, 1), delay_ms.map(Duration::from_millis))
    };
    let depths = [None, Some(0), Some(4)].map(compute_depth);
    assert!(depths[0] > 15.0, "{depths:?}");
    assert!((6.0..8.0).contains(&depths[1]), "{depths:?}");
    assert!((0.01..0.5).contains(&depths[2]), "{depths:?}");
}

#[test]
fn guarantees_a_minimum_to_catch_up_and_repair() {
    let delay = Some(Duration::from_millis(20));
    assert!(compute_mean_depth(Requester::Reader(ReadClass::CatchUp), delay) > 0.95);
    assert!(compute_mean_depth(Requester::Repair, delay) > 0.24);
}

#[test]
fn limits_forks_while_a_higher_class_is_active() {
    let mut requesters = vec![get_fork_requester(1, 1); 32];
    requesters.extend([Requester::Reader(ReadClass::CatchUp); 32]);
    let counts = count_reads(&requesters, None);
    assert!(counts[..32].iter().sum::<u32>() * 4 < counts[32..].iter().sum(), "{counts:?}");
}

#[test]
fn shares_reads_among_principals_and_then_forks() {
    let mut requesters = vec![get_fork_requester(1, 1); 80];
    requesters.extend([get_fork_requester(1, 2); 10]);
    requesters.extend([get_fork_requester(2, 3); 10]);
    let counts = count_reads(&requesters, Some(Duration::ZERO));
    let [first, second, third] =
        [0..80, 80..90, 90..100].map(|range| counts[range].iter().sum::<u32>());
    assert!(first.abs_diff(second) < first / 10, "{first} {second}");
    assert!((first + second).abs_diff(third) < third / 10, "{first} {second} {third}");
}

#[test]
fn refuses_a_principal_with_a_full_queue_and_no_other_requester() {
    run_test(1, async |_| {
        let scheduler = IoScheduler::new(Arc::default());
        let acquire_permit =
            |requester| Box::pin(tokio::task::unconstrained(scheduler.acquire_permit(requester)));
        let (mut permits, mut waiters) = (Vec::new(), Vec::new());
        loop {
            let mut waiter = acquire_permit(get_fork_requester(1, 1));
            match (&mut waiter).now_or_never() {
                Some(Ok(permit)) => permits.push(permit),
                Some(Err(QueueFull)) => break,
                None => waiters.push(waiter),
            }
        }
        assert_eq!(waiters.len(), MAX_QUEUE_LENGTH_PER_PRINCIPAL as usize);
        assert!(acquire_permit(get_fork_requester(2, 2)).now_or_never().is_none());
        assert!(matches!(acquire_permit(Requester::Repair).now_or_never(), Some(Ok(_))));
        drop(waiters);
        assert_eq!(scheduler.get_queue_length(IoClass::Fork), 0);
    });
}
