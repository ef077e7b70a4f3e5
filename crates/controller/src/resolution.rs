//! Resolves names and IDs in the catalog, and renews the leases of the forks in use.

use std::sync::Arc;

use forklog_cluster::Result;
use forklog_cluster::protocol::{Lookup, Resolution, TopicKey};
use forklog_core::catalog::{Catalog, CatalogCommand};

use crate::quotas::ClusterQuotas;
use crate::replica::CatalogReplica;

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
pub(crate) async fn resolve_keys(
    replica: &CatalogReplica,
    quotas: &ClusterQuotas,
    validated_index: u64,
    keys: Vec<(TopicKey, bool)>,
) -> Result<Resolution> {
    let keys = Arc::new(keys);
    let read = || {
        let (keys, owners_over_quota) = (keys.clone(), quotas.owners_over_quota.load_full());
        replica.read_confirmed(move |catalog| Resolution {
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
    replica.commit(&CatalogCommand::RenewForks { fork_ids, lease_ms: None }).await?;
    read().await
}
