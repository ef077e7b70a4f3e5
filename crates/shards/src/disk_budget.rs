//! Measures this node's disk, and decides when forks, and last of all production, must be refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use forklog_cluster::protocol::{DiskForecast, ReportDisk};
use forklog_cluster::{Cluster, DiskReport, TrafficClass};
use forklog_core::catalog::ClusterMap;
use forklog_core::shard::Shard;
use forklog_core::{LogId, ShardId, TopicId};
use forklog_replication::Impairment;
use tokio::time::{Instant, sleep, timeout};

use crate::directory_size::{DirectorySize, MEASUREMENT_INTERVAL};
use crate::disk_account::get_reserve_bytes;
use crate::disk_forecast::TopicUsage;
use crate::machine::ShardMachine;
use crate::service::ShardService;

const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(20);
const PEAK_RATE_DECAY_TIME: Duration = Duration::from_secs(20);
/// Replicas free the same files up to about this far apart, so a flood fills them at different times.
const FILL_HORIZON: Duration = Duration::from_secs(4);
const FORECAST_TIMEOUT: Duration = Duration::from_secs(2);
/// Refused forks resume only with this much more space, or their first appends would stop them again.
const HYSTERESIS_PERCENT: u64 = 2;
/// An exhausted budget stops continuous forks once their topics have appended this share of the
/// limit. A stop is permanent and frees nothing, so an earlier one would save less than that.
const STOP_THRESHOLD_PERCENT: u64 = 3;
/// A node with at most this many times the reserve replaces no leader whose disk is full, and
/// refuses appends to a shard with a full follower.
const LOW_SPACE_FACTOR: u64 = 4;

/// One topic in one shard.
struct TopicSample {
    topic_id: TopicId,
    log_count: u64,
    retained_bytes: u64,
    appended_bytes: u64,
}

struct ShardSample {
    /// It includes the segments that are being written.
    /// This and `retained_bytes` leave out uploaded chunks, whose copies can be evicted.
    segment_bytes: u64,
    /// The topics' batches that no segment has yet.
    unsealed_bytes: u64,
    /// The part that no topic retains.
    held_bytes: u64,
    /// The other batches that no segment has yet.
    unsealed_tail_bytes: u64,
    incomplete_base_bytes: u64,
    catalog_index: u64,
    topics: Vec<TopicSample>,
}

fn sample_shard(shard: &Shard, map: &ClusterMap) -> ShardSample {
    let segment_bytes = shard.get_segment_bytes();
    let (mut held_bytes, mut unsealed_bytes, mut topics) = (segment_bytes, 0, Vec::new());
    for topic_id in map.iter_topics().map(|topic| topic.placement.root_id) {
        let (mut log_count, mut retained_bytes) = (0, 0);
        for &(partition, ref log) in shard.get_logs(topic_id) {
            let sealed_bytes =
                shard.count_pending_retained_bytes(LogId { owner_id: topic_id, partition });
            held_bytes = held_bytes.saturating_sub(sealed_bytes);
            let cached_bytes = log.count_unsealed_bytes();
            unsealed_bytes += cached_bytes;
            // A split's child has a moved log too, and counting it twice would double the topic's peak.
            if shard.check_partition(topic_id, partition).is_ok() {
                retained_bytes += sealed_bytes + cached_bytes;
                log_count += 1;
            }
        }
        if log_count > 0 {
            let appended_bytes = shard.count_appended_bytes(topic_id);
            topics.push(TopicSample { topic_id, log_count, retained_bytes, appended_bytes });
        }
    }
    let catalog_index = shard.get_min_catalog_index();
    let unsealed_tail_bytes = shard.count_unsealed_bytes().saturating_sub(unsealed_bytes);
    ShardSample {
        segment_bytes,
        unsealed_bytes,
        held_bytes,
        unsealed_tail_bytes,
        incomplete_base_bytes: shard.count_incomplete_base_bytes(),
        catalog_index,
        topics,
    }
}

#[derive(Default)]
struct DiskMeter {
    topics: BTreeMap<TopicId, TopicUsage>,
    /// The shards' counters at the previous measurement.
    appended_bytes: BTreeMap<(ShardId, TopicId), u64>,
    /// What the forked topics have appended since the pin budget was exhausted.
    excess_bytes: u64,
    /// The forecast's `held_bytes` omit these.
    unsealed_tail_bytes: u64,
    incomplete_base_bytes: u64,
}

impl DiskMeter {
    fn add_samples(
        &mut self,
        samples: &[(ShardId, ShardSample)],
        map: &ClusterMap,
        directory: &DirectorySize,
        forked_ids: &[TopicId],
    ) {
        self.unsealed_tail_bytes = samples.iter().map(|(_, s)| s.unsealed_tail_bytes).sum();
        self.incomplete_base_bytes = samples.iter().map(|(_, s)| s.incomplete_base_bytes).sum();
        let previous_counts = std::mem::take(&mut self.appended_bytes);
        for usage in self.topics.values_mut() {
            (usage.retained_bytes, usage.log_count, usage.partition_count) = (0, 0, 0);
        }
        for (shard_id, sample) in samples {
            for &TopicSample { topic_id, log_count, retained_bytes, appended_bytes } in
                &sample.topics
            {
                let (key, usage) =
                    ((*shard_id, topic_id), self.topics.entry(topic_id).or_default());
                let previous_count = previous_counts.get(&key).copied().unwrap_or(0);
                let new_bytes = appended_bytes.saturating_sub(previous_count);
                directory.appended_bytes.fetch_add(new_bytes, Ordering::Relaxed);
                usage.appended_bytes += new_bytes;
                if forked_ids.binary_search(&topic_id).is_ok() {
                    self.excess_bytes += new_bytes;
                }
                usage.retained_bytes += retained_bytes;
                usage.log_count += log_count;
                self.appended_bytes.insert(key, appended_bytes);
            }
        }
        for topic in map.iter_topics().filter(|topic| topic.config.get_retention_bytes().is_some())
        {
            let partitions = samples.iter().flat_map(|&(shard_id, _)| {
                map.shard_table.iter_partitions(topic.placement, shard_id, 0..u32::MAX)
            });
            let usage = self.topics.entry(topic.placement.root_id).or_default();
            usage.partition_count = partitions.count() as u64;
        }
        self.topics.retain(|_, usage| usage.log_count > 0 || usage.partition_count > 0);
    }

    /// Also returns the used bytes.
    async fn create_forecast(
        &mut self,
        service: &ShardService,
        directory: &DirectorySize,
        forked_ids: &[TopicId],
    ) -> Option<(DiskForecast, u64)> {
        let map = service.cluster.map.load_full();
        let sampled_map = map.clone();
        let sample = move |machine: &mut ShardMachine| sample_shard(&machine.shard, &sampled_map);
        let submitted_bytes = service.files.submitted_bytes.load(Ordering::Relaxed);
        let samples = service.access_local_shards(sample).await;
        self.add_samples(&samples, &map, directory, forked_ids);
        let (router, now) = (&service.router, Instant::now());
        let (mut used_bytes, mut held_bytes) = (router.sum_statistic(|host| &host.wal_bytes), 0);
        let unsealed_bytes: u64 = samples.iter().map(|(_, sample)| sample.unsealed_bytes).sum();
        directory
            .submitted_and_unsealed_bytes
            .store(submitted_bytes + unsealed_bytes, Ordering::Relaxed);
        for (_, sample) in samples {
            service.catalog_index.fetch_max(sample.catalog_index, Ordering::Relaxed);
            used_bytes += sample.segment_bytes;
            held_bytes += sample.held_bytes;
        }
        let unflushed_bytes = router.sum_statistic(|host| &host.unflushed_bytes);
        let flushed_size = directory.estimate_flushed_size().max(used_bytes + unsealed_bytes);
        let used_bytes = flushed_size.saturating_sub(unflushed_bytes);
        let space = service
            .cluster
            .environment
            .disk
            .get_space(&service.cluster.config.data_dir)
            .await
            .ok()?;
        let limit_bytes =
            service.cluster.config.disk_limit_mb.map_or(u64::MAX, |limit_mb| limit_mb << 20);
        let limit_bytes = limit_bytes.min(used_bytes + space.available_bytes);
        let free_bytes = limit_bytes.saturating_sub(used_bytes + unflushed_bytes);
        let mut forecast =
            DiskForecast { limit_bytes, free_bytes, held_bytes, ..Default::default() };
        for (&topic_id, usage) in &mut self.topics {
            let config = &map.get_topic_by_id(topic_id).expect("the topic was sampled").config;
            if config.get_retention_ms().is_some()
                || config.get_retention_bytes().is_some()
                || config.is_compacted()
            {
                forecast.retained_bytes.insert(topic_id, usage.retained_bytes);
                forecast.growth_bytes +=
                    usage.estimate_full_bytes(config, limit_bytes, now) - usage.retained_bytes;
            }
        }
        if map.object_store.is_some() {
            // Retention needs no space on the disk.
            forecast.growth_bytes = 0;
        }
        Some((forecast, used_bytes))
    }
}

fn publish_report(
    service: &ShardService,
    forecast: &DiskForecast,
    (used_bytes, unsealed_tail_bytes): (u64, u64),
    trend: &FreeSpaceTrend,
    forked_ids: &[TopicId],
) {
    let (limit_bytes, fork_held_bytes) =
        (forecast.limit_bytes, forecast.held_bytes + unsealed_tail_bytes);
    let is_over_fork_budget =
        !service.router.get_status().is_empty() && !forecast.can_pin(forked_ids.iter());
    let (is_full, is_low) = (trend.is_full(limit_bytes), trend.is_low(limit_bytes));
    service.router.set_impairment(Impairment::FullDisk, is_full);
    service.router.set_impairment(Impairment::LowSpace, is_low);
    let report = DiskReport {
        used_bytes,
        limit_bytes,
        fork_held_bytes,
        is_over_fork_budget,
        is_full,
        is_low,
    };
    let previous = service.disk_report.swap(Arc::new(report));
    if (is_over_fork_budget, is_full) != (previous.is_over_fork_budget, previous.is_full) {
        tracing::warn!(
            are_forks_refused = is_over_fork_budget,
            are_appends_refused = is_full,
            forecast.free_bytes,
            forecast.growth_bytes,
            fork_held_bytes,
            "the disk budget changed state"
        );
    } else if is_low == previous.is_low {
        return;
    }
    service.cluster.gossip.report_changed.notify_one();
}

/// Whether only the copies of pending splits and of compaction passes exhaust the pin budget. Their
/// end frees as much space.
async fn is_exhausted_by_copies(
    service: &ShardService,
    forecast: &DiskForecast,
    incomplete_base_bytes: u64,
    forked_ids: &[TopicId],
) -> bool {
    let (map, mut forecast) = (service.cluster.map.load_full(), forecast.clone());
    // Production cannot wait for that end.
    if forecast.free_bytes <= LOW_SPACE_FACTOR * get_reserve_bytes(forecast.limit_bytes) {
        return false;
    }
    forecast.free_bytes += incomplete_base_bytes;
    forecast.held_bytes = forecast.held_bytes.saturating_sub(incomplete_base_bytes);
    for (parent_id, split) in &map.topology.pending_splits {
        if service.router.get_status().contains_key(parent_id) {
            forecast.free_bytes +=
                service.segments.measure_shard(split.child_id).await.unwrap_or(0);
        }
    }
    forecast.can_pin(forked_ids.iter())
}

/// Sends the latest forecast to the controller, which answers with the topics that have forks.
/// The controller stops continuous forks on a forecast that cannot pin those. So until a stop is
/// due, which the forecast's flag says, it gets one that just can, and only this node's report
/// refuses new forks.
async fn send_forecasts(
    cluster: &Cluster,
    unsent_forecast: &ArcSwapOption<(DiskForecast, bool)>,
    forked_ids: &ArcSwap<Vec<TopicId>>,
) {
    let mut are_forked_ids_known = false;
    loop {
        sleep(MEASUREMENT_INTERVAL / 2).await;
        let Some(forecast) = unsent_forecast.swap(None) else { continue };
        if cluster.map.load().version == 0 {
            continue;
        }
        let (mut forecast, is_stop_due) = Arc::unwrap_or_clone(forecast);
        if !is_stop_due {
            let required_bytes = match are_forked_ids_known {
                true => forecast.get_required_bytes(forked_ids.load().iter()),
                false => forecast.get_required_bytes(forecast.retained_bytes.keys()),
            };
            forecast.free_bytes = forecast.free_bytes.max(required_bytes + 1);
        }
        let request = ReportDisk { node_id: cluster.config.node_id, forecast };
        let call = cluster.call_controller(TrafficClass::Production, request);
        if let Ok(Ok(topic_ids)) = timeout(FORECAST_TIMEOUT, call).await {
            forked_ids.store(Arc::new(topic_ids));
            are_forked_ids_known = true;
        }
    }
}

/// How fast the free space falls.
#[derive(Default)]
struct FreeSpaceTrend {
    free_bytes: u64,
    /// The recent peak, since appends resume at their full rate when space returns.
    bytes_per_second: f64,
}

impl FreeSpaceTrend {
    fn record_free_bytes(&mut self, free_bytes: u64) {
        let interval = self.get_interval();
        let rate = self.free_bytes.saturating_sub(free_bytes) as f64 / interval.as_secs_f64();
        self.bytes_per_second *= 1.0 - interval.div_duration_f64(PEAK_RATE_DECAY_TIME);
        (self.free_bytes, self.bytes_per_second) = (free_bytes, self.bytes_per_second.max(rate));
    }

    /// It keeps space for the appends that arrive before the next measurement takes effect.
    fn is_full(&self, limit_bytes: u64) -> bool {
        let reserve_bytes = get_reserve_bytes(limit_bytes);
        let arriving_bytes = 2.0 * self.bytes_per_second * MIN_MEASUREMENT_INTERVAL.as_secs_f64();
        self.free_bytes <= reserve_bytes + (arriving_bytes as u64).min(2 * reserve_bytes)
    }

    fn is_low(&self, limit_bytes: u64) -> bool {
        self.free_bytes <= LOW_SPACE_FACTOR * get_reserve_bytes(limit_bytes)
            || (self.free_bytes as f64) < self.bytes_per_second * FILL_HORIZON.as_secs_f64()
    }

    /// The time until the next measurement, in which a quarter of the free space goes at most.
    fn get_interval(&self) -> Duration {
        let interval_ms = 250.0 * self.free_bytes.max(2) as f64 / self.bytes_per_second.max(1.0);
        Duration::from_millis(interval_ms as u64)
            .clamp(MIN_MEASUREMENT_INTERVAL, MEASUREMENT_INTERVAL)
    }
}

pub(crate) async fn measure_disk(service: Arc<ShardService>) {
    let (unsent_forecast, forked_ids) = (ArcSwapOption::empty(), ArcSwap::from_pointee(Vec::new()));
    let directory = DirectorySize::default();
    let measure = async {
        let (mut meter, mut trend) = (DiskMeter::default(), FreeSpaceTrend::default());
        loop {
            if let Some((mut forecast, used_bytes)) =
                meter.create_forecast(&service, &directory, &forked_ids.load_full()).await
            {
                trend.record_free_bytes(forecast.free_bytes);
                let account = &service.files.disk_account;
                let credit = account.record_measurement(forecast.limit_bytes, forecast.free_bytes);
                service.router.set_disk_credit(credit);
                if service.disk_report.load().is_over_fork_budget {
                    let margin_bytes = forecast.limit_bytes / 100 * HYSTERESIS_PERCENT;
                    forecast.free_bytes = forecast.free_bytes.saturating_sub(margin_bytes);
                }
                let byte_counts = (used_bytes, meter.unsealed_tail_bytes);
                publish_report(&service, &forecast, byte_counts, &trend, &forked_ids.load());
                if !service.disk_report.load().is_over_fork_budget
                    || is_exhausted_by_copies(
                        &service,
                        &forecast,
                        meter.incomplete_base_bytes,
                        &forked_ids.load_full(),
                    )
                    .await
                {
                    meter.excess_bytes = 0;
                }
                let is_stop_due =
                    meter.excess_bytes > forecast.limit_bytes / 100 * STOP_THRESHOLD_PERCENT;
                unsent_forecast.store(Some(Arc::new((forecast, is_stop_due))));
            }
            sleep(trend.get_interval()).await;
        }
    };
    let send = send_forecasts(&service.cluster, &unsent_forecast, &forked_ids);
    tokio::join!(measure, send, directory.repeat_scans(&service));
}
