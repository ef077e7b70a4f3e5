//! The open-loop schedule of production records. It depends on the seed alone.

use std::time::Duration;

use anyhow::Context;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::record::get_key_partition;
use crate::workload::{BYTES_PER_MB, Workload};

#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub time: Duration,
    pub key_index: u32,
    pub partition: u32,
    pub producer_index: usize,
}

/// Returns the part of one Poisson process with Zipf keys that falls on the selected partitions, so
/// that the division into processes changes neither the total rate nor the skew.
pub fn generate_arrivals(
    workload: &Workload,
    mean_record_size: usize,
    is_selected: impl Fn(u32) -> bool,
    producer_count: usize,
) -> anyhow::Result<impl Iterator<Item = Arrival> + Send + 'static> {
    let partition_count = workload.partitions;
    let get_weight = |key_index: &u32| workload.get_key_weight(*key_index);
    let keys: Vec<_> = (0..workload.keys)
        .filter(|key| is_selected(get_key_partition(*key, partition_count)))
        .collect();
    let key_distribution = WeightedIndex::new(keys.iter().map(get_weight))
        .context("no key maps to the partitions of this process; raise --keys")?;
    let total_weight: f64 = (0..workload.keys).map(|key| get_weight(&key)).sum();
    let total_rate = workload.ingest_mb_s * BYTES_PER_MB / mean_record_size as f64;
    let rate = total_rate * key_distribution.total_weight() / total_weight;

    let mut random = SmallRng::seed_from_u64(workload.seed ^ (u64::from(keys[0]) << 32));
    let mut seconds = 0.0;
    Ok(std::iter::from_fn(move || {
        seconds -= (1.0 - random.random::<f64>()).ln() / rate;
        let key_index = keys[random.sample(&key_distribution)];
        Some(Arrival {
            time: Duration::try_from_secs_f64(seconds).ok()?,
            key_index,
            partition: get_key_partition(key_index, partition_count),
            producer_index: random.random_range(0..producer_count),
        })
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Profile;

    #[test]
    fn parts_add_up_to_the_total_rate_with_skewed_keys() {
        let workload = Profile::Freight.get_workload();
        let generate_part = |part| {
            let arrivals =
                generate_arrivals(&workload, 1000, move |partition| partition % 3 == part, 8);
            arrivals.unwrap().take_while(|arrival| arrival.time < Duration::from_secs(10))
        };
        let arrivals: Vec<_> = (0..3).flat_map(generate_part).collect();
        assert!(arrivals.len().abs_diff(150_000) < 1500, "{} arrivals", arrivals.len());
        let top_key_count = arrivals.iter().filter(|arrival| arrival.key_index == 0).count();
        assert!((6000..7500).contains(&top_key_count), "the top key has {top_key_count}");
    }
}
