//! Resolves names and IDs in the catalog, and renews the leases of the forks in use.

use std::sync::Arc;

use forklog_core::TopicId;
use forklog_core::catalog::{Catalog, CatalogCommand, ForkEntry, Topic};
use forklog_core::fork::ForkDescriptor;
use forklog_kafka::protocol::ResponseError;
use serde::{Deserialize, Serialize};

use super::Controller;
use crate::error::{RequestError, Result};
use crate::node::Node;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum TopicKey {
    Name(String),
    Id(TopicId),
}

impl TopicKey {
    pub(super) fn find_fork<'a>(&self, catalog: &'a Catalog) -> Option<&'a ForkEntry> {
        match self {
            Self::Name(name) => catalog.get_fork(name),
            Self::Id(id) => catalog.get_fork_by_id(*id),
        }
    }

    /// The error for a key that denotes nothing that the principal can see.
    pub fn create_missing_error(&self) -> RequestError {
        match self {
            Self::Name(name) => RequestError::new(
                ResponseError::UnknownTopicOrPartition,
                format!("no topic or fork is named {name}"),
            ),
            Self::Id(_) => {
                RequestError::new(ResponseError::UnknownTopicId, "no topic or fork has that ID")
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Lookup {
    Topic(Arc<Topic>),
    /// For `covered_ms`, use of the fork needs no renewal. `None` is no limit.
    Fork {
        descriptor: Arc<ForkDescriptor>,
        covered_ms: Option<u64>,
    },
    Missing {
        has_expired: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Resolution {
    pub catalog_index: u64,
    /// The cached forks that are no longer valid, or `None` for all.
    pub invalidations: Option<Vec<TopicId>>,
    pub lookups: Vec<Lookup>,
    pub owners_over_quota: crate::security::QuotaViolations,
}

fn look_up(catalog: &Catalog, key: &TopicKey) -> Lookup {
    let topic = match key {
        TopicKey::Name(name) => catalog.get_map().get_topic(name),
        TopicKey::Id(id) => catalog.get_map().get_topic_by_id(*id),
    };
    match (topic, key.find_fork(catalog)) {
        (Some(topic), _) => Lookup::Topic(topic.clone()),
        (_, Some(fork)) => Lookup::Fork {
            descriptor: fork.descriptor.clone(),
            covered_ms: catalog.get_covered_ms(fork.descriptor.id),
        },
        _ => Lookup::Missing {
            has_expired: matches!(key, TopicKey::Name(name) if catalog.has_recently_expired(name)),
        },
    }
}

/// Renews the leases that a use would otherwise exceed, before the use is answered.
pub(super) async fn resolve_keys(
    node: &Node,
    controller: &Controller,
    validated_index: u64,
    keys: Vec<(TopicKey, bool)>,
) -> Result<Resolution> {
    let keys = Arc::new(keys);
    let read = || {
        let (keys, owners_over_quota) =
            (keys.clone(), controller.quotas.owners_over_quota.load_full());
        controller.read_confirmed(node, move |catalog| Resolution {
            catalog_index: catalog.get_index(),
            invalidations: catalog.list_invalidations_after(validated_index),
            lookups: keys.iter().map(|(key, _)| look_up(catalog, key)).collect(),
            owners_over_quota,
        })
    };
    let resolution = read().await?;
    let mut fork_ids = Vec::new();
    for (lookup, (_, is_use)) in resolution.lookups.iter().zip(keys.iter()) {
        if let (Lookup::Fork { descriptor, covered_ms: Some(0) }, true) = (lookup, is_use) {
            fork_ids.push(descriptor.id);
        }
    }
    if fork_ids.is_empty() {
        return Ok(resolution);
    }
    controller.commit(node, &CatalogCommand::RenewForks { fork_ids, lease_ms: None }).await?;
    read().await
}
