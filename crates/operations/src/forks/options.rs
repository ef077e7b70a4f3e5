//! The topic configs of a request to create a fork.

use std::collections::BTreeMap;

use forklog_access::Principal;
use forklog_api::{
    FORK_HISTORY_MS, FORK_LEASE_MS, FORK_MIN_CREATED_AT_MS, FORK_MODE, FORK_OFFSETS, FORK_PARENT,
    FORK_PARTITIONS, FORK_PROMOTE_ENABLE, FORK_TIMESTAMP, ForkMode, NAME_REUSE, NodeConfig,
    PARTITIONER, PRODUCER_IDEMPOTENCE_REQUIRED, Partitioner, is_relative_time, parse_fork_offsets,
    parse_partitions, parse_time,
};
use forklog_cluster::{Cluster, RequestError, Result};

use crate::topic_configs::{parse_boolean, parse_integer};

const DEFAULT_LEASE_MS: i64 = 3_600_000;

pub(crate) struct ForkOptions {
    pub mode: ForkMode,
    pub offsets: BTreeMap<u32, i64>,
    pub timestamp: Option<i64>,
    /// Sorted.
    pub partitions: Vec<u32>,
    pub history_ms: Option<i64>,
    pub lease_ms: i64,
    pub requires_idempotence: Option<bool>,
    pub partitioner: Option<Partitioner>,
    accepts_promotions: bool,
    /// What `DescribeConfigs` cannot derive later.
    pub stored_configs: Vec<(String, String)>,
}

pub(crate) fn check_lease(
    config: &NodeConfig,
    principal: &Principal,
    mode: ForkMode,
    lease_ms: i64,
) -> Result<()> {
    if lease_ms == 0 || lease_ms < -1 {
        return Err(RequestError::invalid_config(format!(
            "{FORK_LEASE_MS} must be positive or -1, but is {lease_ms}"
        )));
    }
    let max_lease_ms = config.max_fork_lease_ms;
    if mode == ForkMode::Continuous && !(1..=max_lease_ms).contains(&lease_ms) {
        let message = format!(
            "{FORK_LEASE_MS} of a continuous fork is at most {max_lease_ms}, but is {lease_ms}: it pins every new record, so it must expire"
        );
        return Err(RequestError::refused(message));
    }
    if principal.role != forklog_api::Role::Admin && !(1..=max_lease_ms).contains(&lease_ms) {
        let message = format!(
            "{FORK_LEASE_MS}={lease_ms} takes an administrator; the maximum is {max_lease_ms}"
        );
        return Err(RequestError::refused(message));
    }
    Ok(())
}

impl ForkOptions {
    fn set_config(
        &mut self,
        name: &str,
        value: &str,
        partition_count: u32,
        now_ms: i64,
    ) -> Result<()> {
        let invalid = |message: String| RequestError::invalid_config(format!("{name}: {message}"));
        match name {
            FORK_PARENT | NAME_REUSE => {}
            FORK_OFFSETS => self.offsets = parse_fork_offsets(value).map_err(invalid)?,
            FORK_TIMESTAMP => self.timestamp = Some(parse_time(value, now_ms).map_err(invalid)?),
            FORK_PARTITIONS => {
                self.partitions = parse_partitions(value, partition_count).map_err(invalid)?
            }
            FORK_HISTORY_MS => self.history_ms = Some(parse_integer(name, value, 0)?),
            FORK_LEASE_MS => self.lease_ms = parse_integer(name, value, -1)?,
            FORK_MODE => self.mode = value.parse().map_err(invalid)?,
            FORK_PROMOTE_ENABLE => self.accepts_promotions = parse_boolean(name, value)?,
            PARTITIONER => {
                self.partitioner = Some(value.parse().map_err(RequestError::invalid_config)?)
            }
            PRODUCER_IDEMPOTENCE_REQUIRED => {
                self.requires_idempotence = Some(parse_boolean(name, value)?)
            }
            _ => return Err(invalid("this is not a config of a fork".into())),
        }
        Ok(())
    }

    pub async fn parse(
        cluster: &Cluster,
        principal: &Principal,
        configs: &BTreeMap<String, String>,
        partition_count: u32,
    ) -> Result<Self> {
        let is_relative = configs.get(FORK_TIMESTAMP).is_some_and(|text| is_relative_time(text));
        let now_ms = cluster.read_current_time_ms(is_relative).await?;
        let (node_config, min_time_ms) =
            (&cluster.config, cluster.gossip.get_view().clock.get_time_ms());
        let mut options = Self {
            mode: ForkMode::Severed,
            offsets: BTreeMap::new(),
            timestamp: None,
            partitions: Vec::new(),
            history_ms: None,
            lease_ms: DEFAULT_LEASE_MS.min(node_config.max_fork_lease_ms),
            requires_idempotence: None,
            partitioner: None,
            accepts_promotions: false,
            stored_configs: Vec::new(),
        };
        for (name, value) in configs {
            options.set_config(name, value, partition_count, now_ms)?;
        }
        if options.mode == ForkMode::Continuous
            && (options.timestamp.is_some() || !options.offsets.is_empty())
        {
            return Err(RequestError::invalid_config(format!(
                "{FORK_MODE}=continuous takes neither {FORK_OFFSETS} nor {FORK_TIMESTAMP}: the fork receives all of its parent's later records, so it starts at the parent's end"
            )));
        }
        check_lease(node_config, principal, options.mode, options.lease_ms)?;
        let stores_min_time = configs.contains_key(FORK_PARTITIONS);
        // Canonical forms have a bounded length.
        let stored = [
            (FORK_PROMOTE_ENABLE, options.accepts_promotions.then(|| true.to_string())),
            (FORK_TIMESTAMP, options.timestamp.map(|timestamp| timestamp.to_string())),
            (FORK_MIN_CREATED_AT_MS, stores_min_time.then(|| min_time_ms.to_string())),
            (FORK_HISTORY_MS, options.history_ms.map(|history_ms| history_ms.to_string())),
            (
                FORK_PARTITIONS,
                configs
                    .get(FORK_PARTITIONS)
                    .map(|_| forklog_api::format_partitions(&options.partitions)),
            ),
        ];
        options.stored_configs = stored
            .into_iter()
            .filter_map(|(name, value)| Some((name.to_owned(), value?)))
            .collect();
        if options.partitions.is_empty() {
            options.partitions = (0..partition_count).collect();
        }
        match options
            .offsets
            .keys()
            .find(|partition| options.partitions.binary_search(partition).is_err())
        {
            Some(partition) => Err(RequestError::invalid_config(format!(
                "{FORK_OFFSETS} names partition {partition}, which is not among the inherited ones of the parent's {partition_count}"
            ))),
            None => Ok(options),
        }
    }
}
