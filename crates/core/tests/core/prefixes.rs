//! The encoding of prefixes.

use std::collections::BTreeSet;

use forklog_core::fork::{Merge, Prefix, PrefixTable, TransactionCut};
use forklog_core::{decode, encode};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, describe_fork};

fn generate_prefix(random: &mut StdRng, max_offset: i64) -> Prefix {
    let mut offsets: Vec<_> =
        (0..random.random_range(2..6)).map(|_| random.random_range(0..=max_offset)).collect();
    offsets.sort_unstable();
    let (start, end) = (offsets.remove(0), offsets.pop().unwrap());
    let tails = offsets.into_iter().map(|offset| (offset, random.random())).collect();
    let mut generate_timestamp =
        || random.random_bool(0.5).then(|| random.random_range(0..=max_offset));
    let (start_timestamp, end_timestamp) = (generate_timestamp(), generate_timestamp());
    let generate_merge = |_| Merge { owner_id: random.random(), record_count: start / 2 };
    let merges = (0..end % 3).map(generate_merge).collect();
    Prefix { start, end, start_timestamp, end_timestamp, tails, merges, ..Prefix::default() }
}

fn list_rows(table: &PrefixTable) -> Vec<(u32, Prefix)> {
    let mut rows = Vec::new();
    table.visit_rows(|partition, prefix| rows.push((partition, prefix.clone())));
    rows
}

#[test]
fn table_returns_its_rows_and_empty_prefixes_for_other_partitions() {
    let mut random = StdRng::seed_from_u64(1);
    for shift in 0..63 {
        let (density, mut rows) = (random.random_range(0.0..1.2_f64).min(1.0), Vec::new());
        for partition in 0..100 {
            if random.random_bool(density) {
                rows.push((partition, generate_prefix(&mut random, i64::MAX >> shift)));
            }
        }
        let table: PrefixTable = decode(&encode(&PrefixTable::new(&rows))).unwrap();
        rows.retain(|(_, prefix)| prefix.end > 0);
        assert_eq!(list_rows(&table), rows);
        for partition in 0..101 {
            let row = rows.iter().find(|(other, _)| *other == partition);
            assert_eq!(table.get(partition), row.map(|row| row.1.clone()).unwrap_or_default());
        }
    }
}

#[test]
fn table_of_one_partition_stores_no_rows() {
    let prefix = Prefix { start: 1 << 40, end: 1 << 41, ..Prefix::default() };
    assert_eq!(PrefixTable::new(&[(1999, prefix)]).get_heap_size(), 0);
}

#[test]
fn restriction_forgets_the_tails_outside_it() {
    let mut prefix =
        Prefix { end: 40, tails: vec![(10, 2), (20, 3), (30, 4)], ..Prefix::default() };
    let list_extents = |prefix: &Prefix| {
        Vec::from_iter(
            prefix.list_pinned_extents(1).into_iter().rev().map(|e| (e.owner_id, e.offsets)),
        )
    };
    assert_eq!(list_extents(&prefix), [(1, 0..10), (2, 10..20), (3, 20..30), (4, 30..40)]);
    prefix.restrict(25..30);
    assert_eq!(prefix.tails, [(20, 3)]);
    assert_eq!(list_extents(&prefix), [(3, 25..30)]);
    prefix.restrict(30..30);
    assert_eq!(list_extents(&prefix), []);
}

#[test]
fn catalog_shares_offsets_among_forks_through_drops_and_restarts() {
    let (mut cluster, mut random) = (Cluster::new(), StdRng::seed_from_u64(1));
    let topic_id = cluster.create_topic("events", 100);
    let starts = Vec::from_iter((0..100).map(|_| random.random_range(0..1i64 << 40)));
    let (mut forks, mut compressed_count) = (Vec::new(), 0);
    for index in 0..200 {
        let (max_length, row_count) =
            *[(100, 100), (100, 100), (1 << 40, 100), (100, 40)].choose(&mut random).unwrap();
        let create_row = |partition: u32| {
            let start = starts[partition as usize] + index / 20 * i64::from(partition);
            let end = start + random.random_range(1..max_length);
            (partition, Prefix { start, end, ..Prefix::default() })
        };
        let (name, rows) =
            (format!("fork-{index}"), Vec::from_iter((0..row_count).map(create_row)));
        let fork = describe_fork(&name, topic_id, &rows);
        let size = fork.prefixes.get_heap_size();
        let fork_id = cluster.commit_fork(fork).unwrap();
        compressed_count +=
            usize::from(cluster.get_target(fork_id).prefixes.get_heap_size() < size / 4);
        forks.push((name, fork_id, rows));
        if random.random_bool(0.7) {
            cluster.drop_name(&forks.swap_remove(random.random_range(0..forks.len())).0);
        }
        if random.random_bool(0.2) {
            cluster.restart_catalog();
            for (_, fork_id, rows) in &forks {
                let table = decode(&encode(&cluster.get_target(*fork_id).prefixes)).unwrap();
                assert_eq!(&list_rows(&table), rows);
            }
        }
    }
    assert!(compressed_count > 100, "{compressed_count} of 200 forks are compressed");
    forks.iter().for_each(|(name, ..)| _ = cluster.drop_name(name));
    cluster.restart_catalog();
    // A baseline has at least 40 rows of 5 bytes.
    assert!(cluster.catalog_entries.values().all(|value| value.len() < 200));
}

#[test]
fn compact_cuts_of_wide_transactions_fit_a_descriptor() {
    let mut random = StdRng::seed_from_u64(1);
    let producer_ids = BTreeSet::from_iter((0..120).map(|_| random.random_range(0..1 << 45)));
    let create_row = |partition| {
        let end = random.random_range(1000..1 << 32);
        let create_cut = |&producer_id| {
            let first_offset = end - random.random_range(1..1000);
            TransactionCut { owner_id: 1, producer_id, first_offset }
        };
        let cuts = producer_ids.iter().map(create_cut).collect();
        (partition, Prefix { end, cuts, ..Prefix::default() })
    };
    let rows = Vec::from_iter((0..2000).map(create_row));
    let mut table = PrefixTable::new(&rows);
    assert!(table.get_heap_size() > 2 << 20);
    table.compact_cuts();
    assert!(table.get_heap_size() < 1 << 20);
    let table: PrefixTable = decode(&encode(&table)).unwrap();
    assert!(rows.iter().all(|(partition, prefix)| table.get(*partition) == *prefix));
}
