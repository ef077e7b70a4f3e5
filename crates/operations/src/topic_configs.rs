//! Parses the values of topic configs.

use forklog_api::{
    FORK_PROMOTE_ENABLE, LOCAL_RETENTION_MS, MAX_MESSAGE_BYTES, MESSAGE_TIMESTAMP_AFTER_MAX_MS,
    PARTITIONER, PRODUCER_IDEMPOTENCE_REQUIRED, RETENTION_BYTES, RETENTION_MS,
};
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{INHERITED_LOCAL_RETENTION, TopicConfig};
use forklog_logs::MAX_BATCH_BYTES;

use crate::kafka_configs::{is_kafka_config, validate_kafka_config};

pub(crate) fn parse_integer(name: &str, value: &str, minimum: i64) -> Result<i64> {
    let number = value.trim().parse().ok().filter(|number| *number >= minimum);
    number.ok_or_else(|| {
        RequestError::invalid_config(format!(
            "{name} must be an integer of at least {minimum}, but is {value:.40}"
        ))
    })
}

pub(crate) fn parse_boolean(name: &str, value: &str) -> Result<bool> {
    let parsed = value.trim().to_ascii_lowercase().parse();
    parsed.map_err(|_| {
        RequestError::invalid_config(format!("{name} must be true or false, but is {value:.40}"))
    })
}

fn parse_batch_limit(value: &str) -> Result<u32> {
    let limit = u32::try_from(parse_integer(MAX_MESSAGE_BYTES, value, 0)?).ok();
    limit.filter(|limit| *limit <= MAX_BATCH_BYTES).ok_or_else(|| {
        RequestError::invalid_config(format!(
            "{MAX_MESSAGE_BYTES} must be at most {MAX_BATCH_BYTES}, but is {value:.40}"
        ))
    })
}

fn set_explicit_default(config: &mut TopicConfig, name: &str, is_explicit: bool) {
    match is_explicit {
        true => config.explicit_defaults.insert(name.into()),
        false => config.explicit_defaults.remove(name),
    };
}

/// A `value` of `None` restores the default.
pub(crate) fn set_config(config: &mut TopicConfig, name: &str, value: Option<&str>) -> Result<()> {
    match name {
        RETENTION_MS => {
            config.retention_ms = value.map(|value| parse_integer(name, value, -1)).transpose()?
        }
        LOCAL_RETENTION_MS => {
            let parse_value = |value| parse_integer(name, value, INHERITED_LOCAL_RETENTION);
            config.local_retention_ms = value.map(parse_value).transpose()?
        }
        RETENTION_BYTES => {
            config.retention_bytes =
                value.map(|value| parse_integer(name, value, -1)).transpose()?
        }
        PRODUCER_IDEMPOTENCE_REQUIRED => {
            config.requires_idempotence =
                value.map(|value| parse_boolean(name, value)).transpose()?
        }
        FORK_PROMOTE_ENABLE => {
            config.accepts_promotions =
                value.map_or(Ok(false), |value| parse_boolean(name, value))?;
            let is_explicit = value.is_some() && !config.accepts_promotions;
            set_explicit_default(config, name, is_explicit)
        }
        MAX_MESSAGE_BYTES => config.max_batch_bytes = value.map(parse_batch_limit).transpose()?,
        MESSAGE_TIMESTAMP_AFTER_MAX_MS => {
            config.max_timestamp_lead_ms =
                value.map(|value| parse_integer(name, value, 0)).transpose()?
        }
        PARTITIONER => {
            config.key_placement.partitioner =
                value.map(str::parse).transpose().map_err(RequestError::invalid_config)?
        }
        _ if is_kafka_config(name) => {
            match value.and_then(|value| validate_kafka_config(name, value)).transpose()? {
                Some(value) => config.kafka_configs.insert(name.into(), value),
                None => config.kafka_configs.remove(name),
            };
        }
        _ if name.starts_with("fork.") => {
            let message = format!("{name:.80} is not supported without fork.parent");
            return Err(RequestError::invalid_config(message));
        }
        _ => {
            let message = format!("the topic config {name:.80} is not supported");
            return Err(RequestError::invalid_config(message));
        }
    }
    Ok(())
}
