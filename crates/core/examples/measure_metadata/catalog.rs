//! The catalog of a topic that is 30 days old, keeps one day, and takes 1.5 million records a second.

use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use forklog_core::catalog::{Catalog, CatalogCommand, NewFork, PinTable, TopicConfig};
use forklog_core::fork::{Prefix, PrefixTable};
use forklog_core::membership::Topology;
use forklog_core::{LogId, TopicId, encode};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::report::{ALLOCATOR, Timer, print_size};
use crate::{measure_restart, write_checkpoint};

const PARTITION_COUNT: u32 = 2000;
const RECORDS_PER_MS: f64 = 1500.0;
const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const FORK_INTERVAL_MS: i64 = 120;
const RETENTION_INTERVAL_MS: i64 = 2000;
/// A fork writes 3,000 keyed records, to 1,550 of the partitions.
const TAIL_PROBABILITY: f64 = 0.775;
const TOPIC_ID: TopicId = 1;

#[derive(Clone, Copy, PartialEq)]
pub enum ForkKind {
    End,
    /// At a random time of the day.
    Timestamp,
    /// At the end, with two hours of history.
    History,
    /// At the end of one of the last 100 forks, which has written its records.
    Child,
}

struct Generator {
    catalog: Catalog,
    random: StdRng,
    /// Each partition's records per millisecond. The highest is 45 times the lowest.
    rates: Vec<f64>,
    start_time_ms: i64,
    time_ms: i64,
}

impl Generator {
    fn apply(&mut self, command: CatalogCommand) -> Result<TopicId> {
        Ok(self.catalog.apply(self.catalog.get_index() + 1, command)?)
    }

    fn get_offset(&self, partition: u32, time_ms: i64) -> i64 {
        (self.rates[partition as usize] * time_ms as f64) as i64
    }

    fn advance_time(&mut self) -> Result<()> {
        self.time_ms += FORK_INTERVAL_MS;
        if self.time_ms - DAY_MS >= self.start_time_ms + RETENTION_INTERVAL_MS {
            self.start_time_ms = self.time_ms - DAY_MS;
            let get_start = |partition| {
                let log_id = LogId { owner_id: TOPIC_ID, partition };
                (log_id, self.get_offset(partition, self.start_time_ms))
            };
            let starts = (0..PARTITION_COUNT).map(get_start).collect();
            self.apply(CatalogCommand::AdvanceStarts { map_version: None, starts })?;
        }
        Ok(())
    }

    fn generate_prefix(
        &mut self,
        kind: ForkKind,
        partition: u32,
        parent_id: TopicId,
        age_ms: i64,
    ) -> Prefix {
        let start = self.get_offset(partition, self.start_time_ms);
        let end = self.get_offset(partition, self.time_ms);
        let mut prefix = Prefix { start, end, ..Prefix::default() };
        match kind {
            ForkKind::End => {}
            ForkKind::Timestamp => {
                prefix.end = self.get_offset(partition, self.time_ms - age_ms);
                prefix.end_at_timestamp(self.time_ms - age_ms);
            }
            ForkKind::History => {
                prefix.start = self.get_offset(partition, self.time_ms - 2 * HOUR_MS);
                prefix.start_at_timestamp(self.time_ms - 2 * HOUR_MS);
            }
            ForkKind::Child => {
                let parent = self.catalog.get_fork_by_id(parent_id).expect("the parent exists");
                prefix = parent.descriptor.prefixes.get(partition);
                if self.random.random_bool(TAIL_PROBABILITY) {
                    prefix.resolve_to(prefix.start..prefix.end);
                    prefix.tails.push((prefix.end, parent_id));
                    prefix.end += self.random.random_range(1..4);
                }
            }
        }
        prefix
    }
}

pub async fn measure(
    directory: &Path,
    fork_count: u64,
    row_count: u32,
    kinds: &[ForkKind],
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(1);
    let mut weights = Vec::from_iter((1..=PARTITION_COUNT).map(|rank| f64::from(rank).powf(-0.5)));
    weights.shuffle(&mut random);
    let weight_sum: f64 = weights.iter().sum();
    let rates = weights.iter().map(|weight| RECORDS_PER_MS * weight / weight_sum).collect();
    let mut generator = Generator {
        catalog: Catalog::default(),
        random,
        rates,
        start_time_ms: 0,
        time_ms: 30 * DAY_MS,
    };
    generator.apply(CatalogCommand::Bootstrap {
        cluster_uid: 1,
        topology: Topology::new(Default::default(), vec![1, 2, 3], vec![vec![1, 2, 3]; 480]),
    })?;
    generator.apply(CatalogCommand::CreateTopic {
        created_at_ms: 0,
        name: "shipment-events".to_owned(),
        partition_count: PARTITION_COUNT,
        config: TopicConfig::default(),
        highest_term: 1,
        name_reuse: Default::default(),
    })?;

    let (mut table_timer, mut apply_timer) = <(Timer, Timer)>::default();
    for index in 0..fork_count {
        generator.advance_time()?;
        let kind = if index == 0 { &kinds[..1] } else { kinds }.choose(&mut generator.random);
        let kind = *kind.expect("there is a kind");
        let parent_id = match kind {
            ForkKind::Child => TOPIC_ID + index - generator.random.random_range(0..index.min(100)),
            _ => TOPIC_ID,
        };
        let age_ms = generator.random.random_range(0..DAY_MS);
        let first_partition = generator.random.random_range(0..=PARTITION_COUNT - row_count);
        let rows: Vec<_> = (first_partition..first_partition + row_count)
            .map(|partition| {
                (partition, generator.generate_prefix(kind, partition, parent_id, age_ms))
            })
            .collect();
        let fork = NewFork {
            edit_layer: None,
            excluded_transactions: None,
            max_trimmed_time_ms: None,
            expected_partition_count: None,
            owner_id: None,
            is_created_by_admin: true,
            max_live_forks: None,
            branch_id: None,
            name: format!("what-if-{index:016x}"),
            parent_id,
            owner: format!("agent-{}", index % 3000),
            created_at_ms: generator.time_ms,
            lease_ms: HOUR_MS,
            requires_idempotence: None,
            request_digest: 0,
            configs: Vec::new(),
            prefixes: table_timer.measure(|| PrefixTable::new(&rows)),
            highest_term: 1,
            name_reuse: Default::default(),
        };
        apply_timer.measure(|| generator.apply(CatalogCommand::CreateFork(Box::new(fork))))?;
    }
    table_timer.print("PrefixTable::new");
    apply_timer.print("catalog apply");
    print_size("heap", ALLOCATOR.allocated());

    let mut catalog = generator.catalog;
    let start_time = Instant::now();
    let (mut table, forks) = PinTable::new(catalog.take_snapshot());
    forks.iter().for_each(|fork| table.add_fork(fork));
    println!("pin table: {:.1?}", start_time.elapsed());
    println!("last descriptor on the wire: {} bytes", encode(&forks.last()).len());
    write_checkpoint(directory, 0, &catalog.take_checkpoint()).await?;
    measure_restart("restore-catalog", directory)
}
