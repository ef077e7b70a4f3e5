//! The branch points of 2,000 partitions that take 1.5 million records a second since 30 days, and of
//! 400 groups that each commit 20 of them every 5 s.

use std::path::Path;

use anyhow::{Context, Result};
use forklog_core::branch_point::{
    BranchPoint, BranchPointChange, TopicOffsets, list_excess_points,
};
use forklog_core::catalog::{Catalog, CatalogCommand};
use forklog_core::encode;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::report::{Timer, print_memory, print_size};
use crate::{measure_restart, write_checkpoint};

const PARTITION_COUNT: u32 = 2000;
const GROUP_COUNT: u32 = 400;
const PARTITIONS_PER_GROUP: u32 = 20;
const INTERVAL_MS: i64 = 5000;
const DAY_MS: i64 = 24 * 3_600_000;

/// `rates` has each partition's records per millisecond.
fn generate_offsets(random: &mut StdRng, rates: &[f64], time_ms: i64) -> TopicOffsets {
    let get_offset = |partition: u32, time_ms| (rates[partition as usize] * time_ms as f64) as i64;
    let groups = (0..GROUP_COUNT).map(|index| {
        let first = index * PARTITIONS_PER_GROUP % PARTITION_COUNT;
        let offsets = (first..first + PARTITIONS_PER_GROUP).map(|partition| {
            (partition, get_offset(partition, time_ms - random.random_range(0..INTERVAL_MS)))
        });
        (format!("shipment-service-{index}"), offsets.collect())
    });
    let end_offsets = (0..PARTITION_COUNT).map(|partition| get_offset(partition, time_ms));
    TopicOffsets {
        groups: groups.collect(),
        end_offsets: end_offsets.collect(),
        ..TopicOffsets::default()
    }
}

pub async fn measure(directory: &Path, day_count: i64, budget_mib: u64) -> Result<()> {
    let (mut catalog, mut random) = (Catalog::default(), StdRng::seed_from_u64(0));
    let rates = Vec::from_iter((0..PARTITION_COUNT).map(|_| random.random_range(0.05..1.45)));
    let [mut encoding, mut thinning, mut applying, mut lookup] = [(); 4].map(|()| Timer::default());
    let (end_time_ms, mut entry_bytes) = (30 * DAY_MS, 0);
    for time_ms in (end_time_ms - day_count * DAY_MS..end_time_ms).step_by(INTERVAL_MS as usize) {
        let offsets = generate_offsets(&mut random, &rates, time_ms);
        let point =
            BranchPoint { time_ms, topics: [(1, encoding.measure(|| offsets.encode()))].into() };
        let table = catalog.get_branch_points();
        let excess_bytes =
            (table.get_byte_count() + point.count_bytes()).saturating_sub(budget_mib << 20);
        let command = CatalogCommand::ChangeBranchPoints(Box::new(BranchPointChange {
            added_point: Some(point),
            removed_times_ms: thinning
                .measure(|| list_excess_points(table.list_sizes(), time_ms, excess_bytes)),
            pruned_times_ms: Vec::new(),
        }));
        entry_bytes = encode(&command).len();
        applying.measure(|| catalog.apply(catalog.get_index() + 1, command))?;
    }
    let table = catalog.get_branch_points();
    let points = table.list_sizes();
    for point in &points {
        let find_offsets = || table.find_point(point.time_ms, |_| true)?.topics[&1].decode().ok();
        lookup.measure(find_offsets).context("a point is unreadable")?;
    }
    let gaps_ms = points.windows(2).map(|pair| pair[1].time_ms - pair[0].time_ms);
    println!("{} points, at most {} s apart", points.len(), gaps_ms.max().unwrap_or(0) / 1000);
    println!("a point: {} bytes, and {entry_bytes} in its Raft entry", points[0].byte_count);
    print_size("counted against the budget", table.get_byte_count() as usize);
    encoding.print("encoding");
    thinning.print("thinning");
    applying.print("apply");
    lookup.print("lookup and decoding");
    write_checkpoint(directory, 0, &catalog.take_checkpoint()).await?;
    print_memory("with all points")?;
    measure_restart("restore-catalog", directory)
}
