//! The open-loop schedule of production records. It depends on the seed alone.

use std::time::Duration;

use anyhow::Context;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::ProducerSet;
use crate::record::get_key_partition;
use crate::workload::{BYTES_PER_MB, Workload};

#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub time: Duration,
    pub key_index: u32,
    pub partition: u32,
    /// Among the local producers.
    pub producer_index: usize,
}

/// Returns the local producers' part of one Poisson process with Zipf keys, so that the division
/// into processes changes neither the total rate nor the skew.
pub fn generate_arrivals(
    workload: &Workload,
    mean_record_size: usize,
    producers: &ProducerSet,
) -> anyhow::Result<impl Iterator<Item = Arrival> + Send + use<>> {
    let (partition_count, producer_count) = (workload.partitions, producers.local_ids.len());
    let is_selected = |partition| producers.partitions.binary_search(&partition).is_ok();
    let get_weight = |key_index: &u32| workload.get_key_weight(*key_index);
    let keys: Vec<_> = (0..workload.keys)
        .filter(|key| is_selected(get_key_partition(*key, partition_count)))
        .collect();
    let key_distribution = WeightedIndex::new(keys.iter().map(get_weight))
        .context("no key maps to the partitions of this process; raise --keys")?;
    let total_weight: f64 = (0..workload.keys).map(|key| get_weight(&key)).sum();
    let total_rate = workload.ingest_mb_s * BYTES_PER_MB / mean_record_size as f64;
    let producer_share = producer_count as f64 / f64::from(producers.writer_count);
    let rate = total_rate * producer_share * key_distribution.total_weight() / total_weight;

    let mut random =
        SmallRng::seed_from_u64(workload.seed ^ (u64::from(producers.local_ids[0]) << 32));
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
    use crate::plan::Share;
    use crate::workload::{ProducerScope, Profile};

    #[test]
    fn parts_add_up_to_the_total_rate_with_skewed_keys() {
        for (producer_scope, top_key_part_count) in
            [(ProducerScope::Topic, 3), (ProducerScope::Process, 1)]
        {
            let workload = Workload { producer_scope, ..Profile::Freight.get_workload() };
            let generate_keys = |share| {
                let producers = ProducerSet::new(&workload, share).unwrap();
                let arrivals = generate_arrivals(&workload, 1000, &producers).unwrap();
                let arrivals =
                    arrivals.take_while(|arrival| arrival.time < Duration::from_secs(10));
                Vec::from_iter(arrivals.map(|arrival| arrival.key_index))
            };
            let parts: Vec<_> = Share::ALL.split(3).map(generate_keys).collect();
            assert_eq!(parts.iter().filter(|keys| keys.contains(&0)).count(), top_key_part_count);
            let keys = parts.concat();
            assert!(keys.len().abs_diff(150_000) < 1500, "{} arrivals", keys.len());
            let top_key_count = keys.iter().filter(|key| **key == 0).count();
            assert!((6000..7500).contains(&top_key_count), "the top key has {top_key_count}");
        }
    }
}
