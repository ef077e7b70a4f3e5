//! Compares eviction policies for the chunk cache on a model: 256 regions of 16 parts, a history of
//! four times that, and 64 interleaved scans. See `journal/replay-cache.md`.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const REGION_COUNT: usize = 256;
const REGION_LENGTH: usize = 16;
const HISTORY: u64 = 4 * (REGION_COUNT * REGION_LENGTH) as u64;
const SCAN_LENGTH: u64 = 64;
const READ_COUNT: u64 = 60 * HISTORY;

#[derive(Clone, Copy, Debug)]
enum Policy {
    Fifo,
    Lru,
    Random,
    Newest,
    /// The half-life of a read in cache capacities written, and the newest regions that are exempt.
    Lfu(f64, usize),
    /// Also the factor by which the oldest new region must beat the least used one.
    Admission(f64, usize, f64),
}

struct Region {
    keys: Vec<u64>,
    score: f64,
    last_use: u64,
}

fn choose_scan(workload: &str, scan_index: u64, time: u64, random: &mut SmallRng) -> Range<u64> {
    let slot_count = HISTORY / SCAN_LENGTH;
    let zipf_slot = (slot_count as f64 + 1.0).powf(random.random()) as u64 - 1;
    let slot = match workload {
        "cyclic" => scan_index % slot_count,
        "uniform" => random.random_range(0..slot_count),
        "zipf" => zipf_slot,
        "zipf+cyclic" if scan_index.is_multiple_of(2) => zipf_slot,
        "zipf+cyclic" => scan_index / 2 % slot_count,
        // Replay is 30 times ingest, and recent history is read most.
        "recent" => slot_count + time / 30 / SCAN_LENGTH - zipf_slot,
        "sliding" => time / 30 / SCAN_LENGTH + random.random_range(0..slot_count),
        // A loop that fits, and moves to other data after 40 passes.
        _ => scan_index % 50 + scan_index / 2000 * 50,
    };
    slot * SCAN_LENGTH..(slot + 1) * SCAN_LENGTH
}

fn measure_hit_rate(policy: Policy, workload: &str, seed: u64) -> f64 {
    let mut random = SmallRng::seed_from_u64(seed);
    let (mut regions, mut locations) = (BTreeMap::<u64, Region>::new(), HashMap::new());
    let scan_count = if workload == "moving loop" { 8 } else { 64 };
    let (mut scans, mut scan_index, mut hit_count) = (vec![0..0; scan_count], 0, 0);
    for time in 0..READ_COUNT {
        let scan = &mut scans[random.random_range(0..scan_count)];
        if scan.start == scan.end {
            *scan = choose_scan(workload, scan_index, time, &mut random);
            scan_index += 1;
        }
        let key = scan.next().unwrap();
        if let Some(id) = locations.get(&key) {
            let region = regions.get_mut(id).unwrap();
            (region.score, region.last_use) = (region.score + 1.0, time);
            hit_count += u64::from(time >= READ_COUNT / 4);
            continue;
        }
        if regions.values().next_back().is_none_or(|region| region.keys.len() == REGION_LENGTH) {
            if regions.len() == REGION_COUNT {
                let find_least_used = |exempt_count| {
                    let old_regions = regions.iter().rev().skip(exempt_count);
                    old_regions.min_by(|a, b| a.1.score.total_cmp(&b.1.score)).unwrap()
                };
                let (&id, _) = match policy {
                    Policy::Fifo => regions.iter().next().unwrap(),
                    Policy::Lru => regions.iter().min_by_key(|(_, r)| r.last_use).unwrap(),
                    Policy::Random => regions.iter().nth(random.random_range(0..256)).unwrap(),
                    Policy::Newest => regions.iter().nth_back(16).unwrap(),
                    Policy::Lfu(_, exempt_count) => find_least_used(exempt_count),
                    Policy::Admission(_, exempt_count, factor) => {
                        let candidate = regions.iter().nth_back(exempt_count).unwrap();
                        let old = find_least_used(exempt_count);
                        if old.1.score * factor < candidate.1.score { old } else { candidate }
                    }
                };
                regions.remove(&id).unwrap().keys.iter().for_each(|key| _ = locations.remove(key));
            }
            if let Policy::Lfu(half_life, _) | Policy::Admission(half_life, ..) = policy {
                let decay = 0.5f64.powf(1.0 / half_life / REGION_COUNT as f64);
                regions.values_mut().for_each(|region| region.score *= decay);
            }
            regions.insert(time, Region { keys: Vec::new(), score: 0.0, last_use: time });
        }
        let (id, region) = regions.iter_mut().next_back().unwrap();
        region.keys.push(key);
        region.score += 1.0;
        locations.insert(key, *id);
    }
    100.0 * hit_count as f64 / (READ_COUNT / 4 * 3) as f64
}

fn main() {
    use Policy::*;
    let workloads =
        ["cyclic", "uniform", "zipf", "zipf+cyclic", "recent", "sliding", "moving loop"];
    println!("| | {} |", workloads.join(" | "));
    let mut policies = vec![Fifo, Lru, Random, Newest, Lfu(1.0, 16), Lfu(4.0, 16)];
    for (half_life, factor) in [
        (0.125, 2e9),
        (0.25, 65536.0),
        (0.5, 4.0),
        (0.5, 256.0),
        (1.0, 2.0),
        (1.0, 4.0),
        (1.0, 16.0),
        (2.0, 2.0),
        (2.0, 4.0),
        (4.0, 2.0),
    ] {
        policies.push(Admission(half_life, 16, factor));
    }
    policies.extend([Admission(1.0, 64, 16.0), Admission(1.0, 128, 16.0)]);
    for policy in policies {
        let measure_mean = |workload| {
            let sum: f64 = (0..3).map(|seed| measure_hit_rate(policy, workload, seed)).sum();
            format!("{:.0}", sum / 3.0)
        };
        println!("| {policy:?} | {} |", workloads.map(measure_mean).join(" | "));
    }
}
