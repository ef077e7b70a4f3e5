//! One generator's results, and the summary of a run.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::generator::FAN_OUT;

const BUCKET_US: u64 = 100;

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub sent_records: u64,
    pub received_records: u64,
    pub produce_requests: u64,
    pub fetch_responses: u64,
    /// Counts of deliveries by their latency in microseconds, rounded up to `BUCKET_US`.
    histogram: BTreeMap<u64, u64>,
}

impl Report {
    pub fn record_latency(&mut self, latency_us: u64) {
        *self.histogram.entry(latency_us.next_multiple_of(BUCKET_US)).or_default() += 1;
    }

    fn merge(&mut self, other: Self) {
        self.sent_records += other.sent_records;
        self.received_records += other.received_records;
        self.produce_requests += other.produce_requests;
        self.fetch_responses += other.fetch_responses;
        for (latency_us, count) in other.histogram {
            *self.histogram.entry(latency_us).or_default() += count;
        }
    }

    fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let mut remaining_count = quantile * self.histogram.values().sum::<u64>() as f64;
        let bucket = self.histogram.iter().find(|(_, count)| {
            remaining_count -= **count as f64;
            remaining_count <= 0.0
        });
        bucket.map_or(f64::NAN, |(latency_us, _)| *latency_us as f64 / 1000.0)
    }
}

pub fn merge_reports(paths: &[PathBuf]) -> anyhow::Result<()> {
    let mut total = Report::default();
    for path in paths {
        let read_report = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        total.merge(read_report().with_context(|| format!("cannot read {}", path.display()))?);
    }
    let Report { sent_records, received_records, .. } = total;
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| total.get_quantile_ms(quantile));
    println!(
        "p50_ms={p50} p99_ms={p99} p999_ms={p999} records={sent_records} \
         records_per_request={:.2} records_per_response={:.2}",
        sent_records as f64 / total.produce_requests as f64,
        received_records as f64 / total.fetch_responses as f64,
    );
    let expected_count = sent_records * FAN_OUT as u64;
    ensure!(
        received_records == expected_count,
        "expected {expected_count} deliveries, but there are {received_records}"
    );
    Ok(())
}
