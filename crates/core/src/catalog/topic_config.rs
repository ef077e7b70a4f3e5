//! A topic's configs. Without a config of a later release, they have the encoding of release 0.1.

use std::collections::BTreeSet;
use std::fmt;

use forklog_api::NodeConfig;
use forklog_encoding::{read_element, wire_format};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const DEFAULT_RETENTION_MS: i64 = 7 * 24 * 3_600_000;
/// As in Kafka, this `local.retention.ms` denotes the value of `retention.ms`.
pub const INHERITED_LOCAL_RETENTION: i64 = -2;

/// Release 0.1 has a boolean where these flags are.
const PROMOTION_FLAG: u8 = 1;
/// [`LaterFields`] follow. Since protocol version 4.
const EXTENSION_FLAG: u8 = 2;

/// `None` is the default. -1 is no limit.
///
/// `remote` makes the derived functions inherent. They cover the tagged fields, and the traits'
/// implementations add the skipped ones.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[serde(remote = "Self")]
pub struct TopicConfig {
    #[serde(skip)]
    pub retention_ms: Option<i64>,
    #[serde(skip)]
    pub retention_bytes: Option<i64>,
    #[serde(skip)]
    pub requires_idempotence: Option<bool>,
    #[serde(skip)]
    pub accepts_promotions: bool,
    #[serde(skip)]
    pub max_batch_bytes: Option<u32>,
    #[serde(skip)]
    pub local_retention_ms: Option<i64>,
    /// `message.timestamp.after.max.ms`, for which `i64::MAX` is no limit.
    #[tag(80)]
    pub max_timestamp_lead_ms: Option<i64>,
    #[tag(90)]
    pub key_placement: super::KeyPlacement,
    /// The configs that were set to a default that has no `None` here.
    #[tag(110)]
    pub explicit_defaults: BTreeSet<String>,
    #[tag(120)]
    pub kafka_configs: super::KafkaConfigs,
}

type BaseFields = (Option<i64>, Option<i64>, Option<bool>, u8, Option<u32>);
type LaterFields = (Option<i64>,);

impl TopicConfig {
    /// `retention.ms`, also if `cleanup.policy` lacks `delete`.
    pub fn get_configured_retention_ms(&self) -> i64 {
        self.retention_ms.unwrap_or(DEFAULT_RETENTION_MS)
    }

    pub fn get_retention_ms(&self) -> Option<i64> {
        Some(self.get_configured_retention_ms()).filter(|&limit| limit >= 0 && self.has_retention())
    }

    pub fn get_retention_bytes(&self) -> Option<u64> {
        self.retention_bytes.filter(|_| self.has_retention())?.try_into().ok()
    }

    /// `retention.ms` and `retention.bytes`. An absent limit is the highest value.
    fn get_retention_limits(&self) -> (i64, u64) {
        (
            self.get_retention_ms().unwrap_or(i64::MAX),
            self.get_retention_bytes().unwrap_or(u64::MAX),
        )
    }

    /// Whether `retention.ms` or `retention.bytes` is higher than in `earlier`.
    pub fn is_retention_raised(&self, earlier: &Self) -> bool {
        let (limits, earlier) = (self.get_retention_limits(), earlier.get_retention_limits());
        limits.0 > earlier.0 || limits.1 > earlier.1
    }

    /// Returns `None` if local copies stay for as long as the topic retains their records.
    pub fn get_local_retention_ms(&self, node: &NodeConfig) -> Option<i64> {
        Some(self.local_retention_ms.unwrap_or(node.local_retention_ms)).filter(|&limit| limit >= 0)
    }

    fn get_later_fields(&self) -> LaterFields {
        (self.local_retention_ms,)
    }

    fn has_later_fields(&self) -> bool {
        self.get_later_fields() != LaterFields::default()
    }
}

impl Serialize for TopicConfig {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct TaggedFields<'config>(#[serde(with = "TopicConfig")] &'config TopicConfig);

        let flags = u8::from(self.accepts_promotions) * PROMOTION_FLAG
            + u8::from(self.has_later_fields()) * EXTENSION_FLAG;
        let Self { retention_ms, retention_bytes, requires_idempotence, max_batch_bytes, .. } =
            *self;
        let base: BaseFields =
            (retention_ms, retention_bytes, requires_idempotence, flags, max_batch_bytes);
        match self.has_later_fields() {
            true => (TaggedFields(self), base, self.get_later_fields()).serialize(serializer),
            false => (TaggedFields(self), base).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for TopicConfig {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, ConfigVisitor)
    }
}

struct ConfigVisitor;

impl<'de> Visitor<'de> for ConfigVisitor {
    type Value = TopicConfig;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a topic's configs")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<TopicConfig, A::Error> {
        #[derive(Deserialize)]
        struct TaggedFields(#[serde(with = "TopicConfig")] TopicConfig);

        let TaggedFields(mut config) = read_element(&mut parts)?;
        let flags;
        (
            config.retention_ms,
            config.retention_bytes,
            config.requires_idempotence,
            flags,
            config.max_batch_bytes,
        ) = read_element::<BaseFields, A>(&mut parts)?;
        config.accepts_promotions = flags & PROMOTION_FLAG != 0;
        (config.local_retention_ms,) = match flags & !PROMOTION_FLAG {
            0 => LaterFields::default(),
            EXTENSION_FLAG => read_element(&mut parts)?,
            _ => return Err(de::Error::custom(format!("unknown topic config flags {flags}"))),
        };
        Ok(config)
    }
}
