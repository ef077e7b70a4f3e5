//! A latency histogram that merges without loss and can be stored in JSON.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

/// Microseconds with three significant digits. In JSON, HdrHistogram's compressed V2 format in
/// Base64.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct LatencyHistogram(Histogram<u64>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl LatencyHistogram {
    pub fn record(&mut self, latency: Duration) {
        self.record_many(latency, 1);
    }

    pub fn record_many(&mut self, latency: Duration, count: u64) {
        self.0.record_n(latency.as_micros() as u64, count).expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns `None` without samples.
    pub fn summarize(&self) -> Option<LatencySummary> {
        let get_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        (!self.0.is_empty()).then(|| LatencySummary {
            count: self.0.len(),
            p50_ms: get_ms(0.5),
            p99_ms: get_ms(0.99),
            p999_ms: get_ms(0.999),
            max_ms: get_ms(1.0),
        })
    }
}

impl From<LatencyHistogram> for String {
    fn from(histogram: LatencyHistogram) -> String {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&histogram.0, &mut bytes).expect("a Vec grows");
        BASE64_STANDARD.encode(bytes)
    }
}

impl TryFrom<String> for LatencyHistogram {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let bytes = BASE64_STANDARD.decode(text)?;
        let mut histogram: Histogram<u64> = Deserializer::new().deserialize(&mut &bytes[..])?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}
