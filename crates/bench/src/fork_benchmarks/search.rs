//! Compares a search for one key with a replay of its whole partition.

use std::time::Instant;

use anyhow::ensure;
use forklog_client::{Assignment, Consumer, ConsumerConfig, StartOffset, TopicPartition};

use super::{ROUND_COUNT, Runner, compute_median};
use crate::plan::Plan;
use crate::record::{format_key, select_compression};
use crate::resources::read_total_usage;
use crate::workload::BYTES_PER_MB;

/// The history has one partition of each codec among this many.
const PARTITION_COUNT: u32 = 12;
const MEASURED_PARTITIONS: [u32; 3] = [0, 3, 7];

fn get_elapsed_ms(start_time: Instant) -> f64 {
    start_time.elapsed().as_secs_f64() * 1000.0
}

impl Runner<'_> {
    pub(super) async fn compare_search_with_replay(&mut self) -> anyhow::Result<()> {
        let history_mb = self.arguments.history_mb;
        let before = read_total_usage(&self.target.server_processes)?;
        let plan = self.create_topic(PARTITION_COUNT, history_mb).await?;
        self.wait_for_flushes().await?;
        let after = read_total_usage(&self.target.server_processes)?;
        let cpu_seconds = (after.cpu_seconds - before.cpu_seconds) * 1000.0 / history_mb as f64;
        self.figures.push(("search_preload_cpu_s_per_gb".into(), cpu_seconds));

        // Each round visits all partitions, which evicts their blocks from the replay caches.
        let mut samples = MEASURED_PARTITIONS.map(|_| [const { Vec::new() }; 4]);
        let mut first_times = Vec::new();
        // Opens the connections between the nodes, and lets the I/O scheduler settle.
        self.create_http_client()?.search(&plan.topic, "partitions=1,2,4&header=x").await?;
        for partition in MEASURED_PARTITIONS {
            first_times.push(self.search_key(&plan, partition, 0).await?.0);
        }
        for round in 1..=ROUND_COUNT {
            for (partition, samples) in MEASURED_PARTITIONS.into_iter().zip(&mut samples) {
                let (search_ms, scanned_mb) = self.search_key(&plan, partition, round).await?;
                samples[0].push(search_ms);
                samples[1].push(scanned_mb);
                samples[2].push(self.replay_partition(&plan, partition).await?);
            }
            for (partition, samples) in MEASURED_PARTITIONS.into_iter().zip(&mut samples) {
                let (query, start_time) =
                    (format!("partitions={partition}&header=x"), Instant::now());
                self.create_http_client()?.search(&plan.topic, &query).await?;
                samples[3].push(get_elapsed_ms(start_time));
            }
        }
        for (index, samples) in samples.into_iter().enumerate() {
            let codec =
                select_compression(MEASURED_PARTITIONS[index], plan.workload.compressed_share);
            let names = ["first_key_ms", "key_ms", "key_scanned_mb", "replay_ms", "header_ms"];
            let values = [first_times[index]].into_iter().chain(samples.map(compute_median));
            let name_figure = |name| format!("search_{codec:?}_{name}").to_lowercase();
            self.figures.extend(names.map(name_figure).into_iter().zip(values));
        }
        Ok(())
    }

    /// Returns the time, and the megabytes that the node examined. Each round has another key.
    async fn search_key(
        &self,
        plan: &Plan,
        partition: u32,
        round: u32,
    ) -> anyhow::Result<(f64, f64)> {
        let record_count = plan.get_history_layout().deep_record_count;
        let offset = record_count * i64::from(round) / i64::from(ROUND_COUNT + 1);
        let key = String::from_utf8(format_key(offset as u32).into())?;
        let (query, start_time) = (format!("partitions={partition}&key={key}"), Instant::now());
        let (records, scanned_bytes) =
            self.create_http_client()?.search(&plan.topic, &query).await?;
        let elapsed_ms = get_elapsed_ms(start_time);
        let offsets: Vec<_> = records.iter().map(|record| record.offset).collect();
        ensure!(offsets == [offset], "a search for {key} returned {offsets:?}, not [{offset}]");
        Ok((elapsed_ms, scanned_bytes as f64 / BYTES_PER_MB))
    }

    /// Fetches the batches without decoding them, which is the least that a replay costs.
    async fn replay_partition(&self, plan: &Plan, partition: u32) -> anyhow::Result<f64> {
        let partition = TopicPartition::new(&plan.topic, partition as i32);
        let assignment = Assignment::new(partition, StartOffset::Offset(0))
            .with_end_offset(plan.get_history_layout().deep_record_count);
        let start_time = Instant::now();
        let mut consumer =
            Consumer::new(&self.agents[0], ConsumerConfig::default(), vec![assignment]);
        while let Some(records) = consumer.receive().await {
            records.map_err(|failure| failure.error)?;
        }
        Ok(get_elapsed_ms(start_time))
    }
}
