//! Leases on the catalog's clock.

use forklog_core::TopicId;
use forklog_core::catalog::{CatalogCommand, MAX_TICK_MS, NewFork};

use crate::cluster::{Cluster, describe_fork};

fn create_with_lease(lease_ms: i64) -> (Cluster, TopicId) {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let fork = NewFork { lease_ms, ..describe_fork("fork", topic_id, &[]) };
    let fork_id = cluster.commit_fork(fork).unwrap();
    (cluster, fork_id)
}

/// Returns whether the fork still exists.
fn advance_clock(cluster: &mut Cluster, elapsed_ms: u64) -> bool {
    cluster.commit(CatalogCommand::Tick { elapsed_ms, time_ms: 0 }).unwrap();
    cluster.restart_catalog();
    cluster.catalog.get_fork("fork").is_some()
}

fn measure_lifetime_ms(cluster: &mut Cluster) -> u64 {
    (0..1000).take_while(|_| advance_clock(cluster, 100)).count() as u64 * 100
}

#[test]
fn lease_never_ends_before_its_length_has_passed_since_the_last_use() {
    for use_count in 0..30 {
        let (mut cluster, fork_id) = create_with_lease(10_000);
        for _ in 0..use_count {
            assert!(advance_clock(&mut cluster, 130));
            if cluster
                .catalog
                .get_covered_ms(cluster.catalog.get_fork("fork").unwrap().descriptor.id)
                == Some(0)
            {
                let renewal =
                    CatalogCommand::RenewForks { fork_ids: vec![fork_id], lease_ms: None };
                cluster.commit(renewal).unwrap();
            }
        }
        let lifetime_ms = measure_lifetime_ms(&mut cluster);
        assert!((10_000 + MAX_TICK_MS..=12_000).contains(&lifetime_ms), "{lifetime_ms} ms");
        assert!(
            cluster.catalog.has_recently_expired("fork", &forklog_core::catalog::ForkScope::All)
        );
        assert!(!cluster.catalog.has_leases());
    }
}

#[test]
fn clock_jump_uses_at_most_one_tick_of_a_lease() {
    let (mut cluster, _) = create_with_lease(10_000);
    let expected_ms = measure_lifetime_ms(&mut create_with_lease(10_000).0) - MAX_TICK_MS;
    assert!(advance_clock(&mut cluster, u64::MAX));
    assert_eq!(measure_lifetime_ms(&mut cluster), expected_ms);
}

#[test]
fn renewal_changes_the_length_and_invalidates_caches() {
    for (lease_ms, expected_lifetime_ms) in [(1000, 2400), (-1, 100_000), (i64::MAX, 100_000)] {
        let (mut cluster, fork_id) = create_with_lease(10_000);
        let index = cluster.catalog.get_index();
        let (fork_ids, lease_ms) = (vec![fork_id], Some(lease_ms));
        cluster.commit(CatalogCommand::RenewForks { fork_ids, lease_ms }).unwrap();
        assert!(cluster.catalog.may_have_changed_any_fork_after(index));
        assert!(!cluster.catalog.may_have_changed_any_fork_after(index + 1));
        assert_eq!(measure_lifetime_ms(&mut cluster), expected_lifetime_ms);
    }
}
