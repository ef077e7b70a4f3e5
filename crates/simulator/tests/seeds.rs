use std::collections::BTreeSet;
use std::thread;

use forklog_simulator::{
    Fault, MembershipFault, NetworkFault, NodeFault, RunOptions, RunSummary, run_seed,
};
use forklog_verify::Generator;
use parking_lot::Mutex;

const THREAD_COUNT: usize = 4;

fn check_seed(seed: u64, options: &RunOptions) -> RunSummary {
    run_seed(seed, options).unwrap_or_else(|error| panic!("seed {seed}, {options:?}: {error:#}"))
}

fn check_in_parallel<T>(cases: impl Iterator<Item = T> + Send, check: impl Fn(T) + Sync) {
    let cases = Mutex::new(cases);
    thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| std::iter::from_fn(|| cases.lock().next()).for_each(&check));
        }
    });
}

#[test]
fn fixed_seeds_have_no_violation() {
    check_in_parallel(0..32, |seed| {
        let progress = check_seed(seed, &RunOptions::default()).progress;
        assert!(progress.get_ok_count("append") > 0, "seed {seed}: {progress:?}");
    });
}

#[test]
fn seeds_with_an_object_store_have_no_violation() {
    let options = RunOptions { has_object_store: true, ..RunOptions::default() };
    check_in_parallel(0..12, |seed| drop(check_seed(seed, &options)));
    assert_eq!(check_seed(12, &options), check_seed(12, &options));
}

#[test]
fn each_fault_alone_causes_no_violation() {
    check_in_parallel((1000..).zip(Fault::list_all()), |(seed, fault)| {
        let replay_node_count = matches!(fault, Fault::Replay(_)).then_some(2);
        let options =
            RunOptions { faults: Some(vec![fault]), replay_node_count, ..RunOptions::default() };
        assert!(check_seed(seed, &options).injected_faults.contains(&fault));
    });
}

/// A stale answer needs a request in a window of a few hundred milliseconds, which runs with many
/// kinds of fault rarely hit.
#[test]
fn deposed_leaders_cause_no_violation() {
    for fault in [NetworkFault::IsolatedPause, NetworkFault::UnconfirmedHandover] {
        let options =
            RunOptions { faults: Some(vec![Fault::Network(fault)]), ..RunOptions::default() };
        for seed in 0..16 {
            check_seed(seed, &options);
        }
    }
}

#[test]
fn each_kind_of_write_is_delayed() {
    let generators = Some(vec![Generator::DelayedRequests]);
    let options = RunOptions { faults: Some(Vec::new()), generators, ..RunOptions::default() };
    let list_kinds = |seed| check_seed(seed, &options).progress.delayed_requests.into_keys();
    let kinds = BTreeSet::from_iter((0..3).flat_map(list_kinds));
    let expected = "alter_setting append commit_offset create_fork create_topic create_user \
                    delete_offset delete_records drop drop_user promote";
    assert_eq!(kinds, expected.split(' ').collect());
}

#[test]
fn forwarded_appends_cause_no_violation() {
    let faults = vec![
        Fault::Node(NodeFault::Shutdown),
        Fault::Network(NetworkFault::ConnectionReset),
        Fault::Membership(MembershipFault::Split),
    ];
    let options = RunOptions {
        faults: Some(faults),
        generators: Some(vec![Generator::ForwardedAppends]),
        replay_node_count: Some(0),
        ..RunOptions::default()
    };
    check_in_parallel(0..4, |seed| {
        assert!(check_seed(seed, &options).progress.forwarded_append_count > 0, "seed {seed}");
    });
}

#[test]
fn seed_replays_exactly() {
    let options = RunOptions { faults: Some(Fault::list_all().collect()), ..RunOptions::default() };
    check_in_parallel(2000..2003, |seed| {
        assert_eq!(check_seed(seed, &options), check_seed(seed, &options));
    });
}
