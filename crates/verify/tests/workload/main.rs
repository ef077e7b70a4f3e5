//! Runs the workload and the checker together, in virtual time, against a server that is correct
//! by construction and against the same server with one planted bug.

mod server;
mod store;

use std::sync::Arc;
use std::time::Duration;

use forklog_env::Pool;
use forklog_simenv::run_test;
use forklog_verify::{History, Progress, Promise, Workload, WorkloadOptions, check_history};
use parking_lot::Mutex;

use self::store::{Bug, Store};

fn record_history(seed: u64, bug: Option<Bug>) -> History {
    record_history_with(seed, bug, |_| ())
}

fn record_history_with(seed: u64, bug: Option<Bug>, configure_store: fn(&mut Store)) -> History {
    run_test(seed, async |simulation| {
        let store = Arc::new(Mutex::new(Store::new(bug)));
        configure_store(&mut store.lock());
        let environment = simulation.add_host("server").start_process();
        environment.spawn(Pool::Production, server::serve(environment.clone(), store.clone()));
        let environment = simulation.add_host("clients").start_process();
        let options = WorkloadOptions {
            step_interval: Duration::from_millis(30),
            // This server has severed forks only, and no administration API.
            promoter_count: 0,
            generators: Vec::new(),
            ..WorkloadOptions::new_light(seed)
        };
        let mut workload = Workload::start(environment, server::ADDRESS, options);
        tokio::time::sleep(Duration::from_secs(30)).await;
        let mut history = workload.take_history();
        let rest = match workload.finish().await {
            Err(error) if bug.is_some() => error.history,
            result => result.unwrap(),
        };
        history.operations.extend(rest.operations);
        workload.clean_up().await.unwrap();
        assert!(store.lock().is_empty());
        history
    })
}

#[test]
fn accepts_a_correct_server_that_loses_and_delays_messages() {
    for seed in 0..10 {
        let history = record_history(seed, None);
        let report = check_history(&history);
        assert!(report.violations.is_empty(), "seed {seed}: {}", report.violations[0]);
        let progress = Progress::from_history(&history);
        assert_eq!(progress.operations.len(), 12, "{progress:?}");
        assert!(progress.operations.values().all(|counts| counts.ok > 0), "{progress:?}");
        assert!(progress.operations["append"].unknown > 0);
        assert!(report.ambiguous_operation_count * 50 < history.operations.len() as u64);
    }
}

#[test]
fn reaches_a_coordinator_that_no_metadata_response_has_listed() {
    let history = record_history_with(1, None, |store| store.has_unlisted_coordinator = true);
    assert!(Progress::from_history(&history).get_ok_count("commit_offset") > 0);
}

#[test]
fn replays_a_seed_exactly() {
    assert!(record_history(1, None) == record_history(1, None));
}

#[test]
fn detects_each_planted_bug() {
    for (bug, expected) in [
        (Bug::NoDeduplication, Promise::RetryOffset),
        (Bug::ForkPointOffByOne, Promise::ForkPoint),
        (Bug::StaleEndOffset, Promise::FreshEndOffset),
        (Bug::LostAppend, Promise::Durability),
        (Bug::NoRetirement, Promise::UniqueOffsets),
        (Bug::StaleName, Promise::NoStaleName),
        (Bug::InheritedGroupOffsets, Promise::NoStaleName),
        (Bug::UnpinnedPrefix, Promise::PinnedPrefix),
        (Bug::EarlyRetention, Promise::Retention),
        (Bug::EarlyLeaseExpiry, Promise::ForkExists),
    ] {
        let violations = check_history(&record_history(1, Some(bug))).violations;
        let promises: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
        assert!(
            promises.contains(&expected),
            "{bug:?}: expected {expected:?}, but got {promises:?}"
        );
    }
}

#[test]
fn reports_a_cluster_that_never_answers() {
    let error = run_test(1, async |simulation| {
        let environment = simulation.add_host("clients").start_process();
        Workload::start(environment, server::ADDRESS, WorkloadOptions::new_light(1))
            .finish()
            .await
            .unwrap_err()
    });
    assert!(error.message.contains("administrator: waits for a connection"), "{error}");
}
