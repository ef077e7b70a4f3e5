//! Resolves names and IDs in the catalog, and renews the leases of the forks in use.

use std::sync::Arc;

use forklog_core::TopicId;
use forklog_core::catalog::{Catalog, CatalogCommand, Topic};
use forklog_core::fork::ForkDescriptor;
use forklog_kafka::protocol::ResponseError;
use serde::{Deserialize, Serialize};

use super::Controller;
use super::requests::check_pin_budget;
use crate::error::{RequestError, Result};
use crate::node::Node;

/// While renewals are refused, a node asks again after this long.
const REFUSED_RENEWAL_COVERAGE_MS: u64 = 500;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum TopicKey {
    Name(String),
    Id(TopicId),
}

impl TopicKey {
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
    let (topic, fork) = match key {
        TopicKey::Name(name) => (catalog.get_map().get_topic(name), catalog.get_fork(name)),
        TopicKey::Id(id) => (catalog.get_map().get_topic_by_id(*id), catalog.get_fork_by_id(*id)),
    };
    match (topic, fork) {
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
    let mut resolution = read().await?;
    let (is_within_budget, now_ms) =
        (check_pin_budget(node).is_ok(), node.gossip.get_view().clock.get_time_ms());
    let mut fork_ids = Vec::new();
    for (lookup, (_, is_use)) in resolution.lookups.iter_mut().zip(keys.iter()) {
        if let Lookup::Fork { descriptor, covered_ms: Some(covered_ms @ 0) } = lookup
            && *is_use
        {
            *covered_ms = REFUSED_RENEWAL_COVERAGE_MS;
            // Its creation reserved headroom for the longest lease.
            if is_within_budget
                || now_ms - descriptor.created_at_ms < node.config.max_fork_lease_ms / 2
            {
                fork_ids.push(descriptor.id);
            }
        }
    }
    if fork_ids.is_empty() {
        return Ok(resolution);
    }
    controller.commit(node, &CatalogCommand::RenewForks { fork_ids, lease_ms: None }).await?;
    read().await
}
