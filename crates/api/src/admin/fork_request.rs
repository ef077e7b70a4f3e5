//! The request to create a fork, as fields instead of topic configs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ForkSummary, Time, format_fork_offsets, topic_config as config};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForkRequest {
    /// The default is the parent's name with a unique suffix.
    #[serde(default, deserialize_with = "crate::deserialize_given_name")]
    #[schema(pattern = "^[A-Za-z0-9._-]{1,249}$")]
    pub name: String,
    /// The topic or fork to branch from.
    pub parent: String,
    /// Fork points by partition. The default is `timestamp`, or else the end.
    #[schema(example = json!({"0": 1200}))]
    pub offsets: Option<BTreeMap<u32, i64>>,
    /// The fork point is the first offset at or after this time.
    pub timestamp: Option<Time>,
    /// The partitions to inherit. The others start empty. The default is all.
    pub partitions: Option<PartitionSelection>,
    /// Inherit only this much history before the fork point.
    #[schema(minimum = 0)]
    pub history_ms: Option<i64>,
    /// Drop the fork after this long without use, or -1 for never. The default is an hour.
    pub lease_ms: Option<i64>,
    /// `severed`, which is the default, or `continuous`.
    pub mode: Option<String>,
    /// Take the name of a dropped fork. No client of that fork may still run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reuse_name: Option<bool>,
    /// Further topic configs, such as `producer.idempotence.required`.
    pub configs: Option<BTreeMap<String, String>>,
    /// Records of the parent to replace, insert or omit. Nothing else is copied.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(max_items = 1000)]
    pub edits: Vec<crate::Edit>,
}

/// A list of partitions, or a text such as `0-9,42`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum PartitionSelection {
    List(Vec<u32>),
    Text(String),
}

/// The derived implementation would first copy its input, at 16 times the size.
impl<'de> Deserialize<'de> for PartitionSelection {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde_untagged::UntaggedEnumVisitor::new()
            .expecting("a list of partitions, or a text such as 0-9,42")
            .seq(|items| items.deserialize().map(Self::List))
            .string(|text| Ok(Self::Text(text.to_owned())))
            .deserialize(deserializer)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreatedFork {
    #[serde(flatten)]
    pub summary: ForkSummary,
    /// False if an earlier, equal request created it.
    pub is_new: bool,
}

impl ForkRequest {
    /// If `accepts_promotions`, the fork's own forks can be promoted into it.
    pub fn with_promotions(mut self, accepts_promotions: bool) -> Self {
        if accepts_promotions {
            let configs = self.configs.get_or_insert_default();
            configs.insert(config::FORK_PROMOTE_ENABLE.into(), true.to_string());
        }
        self
    }

    /// A field overrides the entry of `configs` that it stands for.
    pub fn to_configs(&self) -> BTreeMap<String, String> {
        let partitions = self.partitions.as_ref().map(|selection| match selection {
            PartitionSelection::List(partitions) => {
                let unique = std::collections::BTreeSet::from_iter(partitions.iter().copied());
                config::format_partitions(&Vec::from_iter(unique))
            }
            PartitionSelection::Text(text) => text.clone(),
        });
        let fields = [
            (config::FORK_PARENT, Some(self.parent.clone())),
            (config::FORK_OFFSETS, self.offsets.as_ref().map(format_fork_offsets)),
            (config::FORK_TIMESTAMP, self.timestamp.as_ref().map(|time| time.0.clone())),
            (config::FORK_PARTITIONS, partitions),
            (config::FORK_HISTORY_MS, self.history_ms.map(|value| value.to_string())),
            (config::FORK_LEASE_MS, self.lease_ms.map(|value| value.to_string())),
            (config::FORK_MODE, self.mode.clone()),
            (config::NAME_REUSE, self.reuse_name.map(|value| value.to_string())),
        ];
        let fields = fields.into_iter().filter_map(|(name, value)| Some((name.into(), value?)));
        self.configs.clone().into_iter().flatten().chain(fields).collect()
    }
}
