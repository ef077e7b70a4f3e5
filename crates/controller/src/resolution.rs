//! Resolves names and IDs in the catalog, grants descriptor leases, and renews the leases of the
//! forks in use.

use std::sync::Arc;

use forklog_cluster::protocol::{
    DESCRIPTOR_LEASE, DescriptorAnswer, DescriptorAnswers, DescriptorQuery, LeaseHolder, Lookup,
    Resolution, ResolveUnconfirmed, TopicKey,
};
use forklog_cluster::{RequestError, Result};
use forklog_core::TopicId;
use forklog_core::catalog::{Catalog, CatalogCommand, ForkScope};
use tokio::time::Instant;

use crate::lease_table::LeaseTable;
use crate::quotas::ClusterQuotas;
use crate::replica::CatalogReplica;

/// Bounds one call on the controller's task.
const QUERIES_PER_READ: usize = 1024;

fn look_up(catalog: &Catalog, key: &TopicKey, scope: &ForkScope) -> Lookup {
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
            has_expired: matches!(key, TopicKey::Name(name) if catalog.has_recently_expired(name, scope)),
        },
    }
}

pub(crate) async fn resolve_unconfirmed(
    replica: &CatalogReplica,
    ResolveUnconfirmed { min_map_version, keys }: ResolveUnconfirmed,
) -> Result<(u64, Vec<Lookup>)> {
    let is_recovering = replica.host.get_status().values().any(|status| status.is_recovering);
    let (mut catalog_index, mut lookups) = (u64::MAX, Vec::new());
    for page in keys.chunks(QUERIES_PER_READ).map(<[_]>::to_vec) {
        let read_page = move |catalog: &Catalog| {
            if is_recovering || catalog.get_map().version < min_map_version {
                return Err(RequestError::not_leader("this replica of the catalog is behind"));
            }
            Ok((
                catalog.get_index(),
                Vec::from_iter(page.iter().map(|key| look_up(catalog, key, &ForkScope::All))),
            ))
        };
        let (page_index, page_lookups) = replica.read_local(read_page).await?;
        catalog_index = catalog_index.min(page_index);
        lookups.extend(page_lookups);
    }
    Ok((catalog_index, lookups))
}

/// Also returns the fork's ID if its lease must be renewed before the use is answered.
fn answer_query(
    catalog: &Catalog,
    table: &mut LeaseTable,
    (holder, now): (LeaseHolder, Instant),
    query: &DescriptorQuery,
) -> (DescriptorAnswer, Option<TopicId>) {
    let scope = query.use_scope.as_ref().unwrap_or(&ForkScope::All);
    let (descriptor, covered_ms) = match look_up(catalog, &query.key, scope) {
        Lookup::Fork { descriptor, covered_ms } => (descriptor, covered_ms.unwrap_or(u64::MAX)),
        Lookup::Topic(topic) => return (DescriptorAnswer::Topic(topic), None),
        Lookup::Missing { has_expired } => {
            return (DescriptorAnswer::Missing { has_expired }, None);
        }
    };
    let is_use = query.use_scope.as_ref().is_some_and(|scope| scope.contains_fork(&descriptor));
    let due_fork_id = (is_use && covered_ms == 0).then_some(descriptor.id);
    let is_cached = query.cached_version.is_some_and(|(fork_id, index)| {
        let fork = catalog.get_fork_by_id(fork_id).filter(|_| fork_id == descriptor.id);
        fork.is_some_and(|fork| !catalog.may_have_changed_after(fork, index))
    });
    let is_granted = query.requests_lease
        && covered_ms > 0
        && table.grant_lease(catalog, &descriptor, holder, now);
    // Within `covered_ms` the fork cannot expire, and a use needs no renewal.
    let lease_ms = covered_ms.min(DESCRIPTOR_LEASE.get_holder_duration().as_millis() as u64) as u32;
    let answer = DescriptorAnswer::Fork {
        descriptor: (!is_cached).then_some(descriptor),
        catalog_index: catalog.get_index(),
        lease_ms: if is_granted { lease_ms } else { 0 },
    };
    (answer, due_fork_id)
}

/// Renews the leases that a use would otherwise exceed, before the use is answered.
pub(crate) async fn answer_queries(
    replica: &CatalogReplica,
    quotas: &ClusterQuotas,
    holder: LeaseHolder,
    queries: Vec<DescriptorQuery>,
) -> Result<DescriptorAnswers> {
    let (mut answers, mut queries) = (Vec::new(), queries.into_iter());
    // Even without queries one read runs, since it starts and sweeps the term's lease table.
    loop {
        let page = Arc::<[_]>::from_iter(queries.by_ref().take(QUERIES_PER_READ));
        let read_page = || {
            let page = page.clone();
            replica.read_with_leases(move |catalog, table, is_confirmed| {
                let now = Instant::now();
                table.remove_expired_leases(now);
                let answer = |query| answer_query(catalog, table, (holder, now), query);
                let results = Vec::from_iter(page.iter().map(answer));
                let is_found =
                    |(answer, _): &_| !matches!(answer, DescriptorAnswer::Missing { .. });
                (is_confirmed || results.iter().all(is_found)).then_some(results)
            })
        };
        let mut results = read_page().await?;
        let fork_ids = Vec::from_iter(results.iter().filter_map(|(_, due_fork_id)| *due_fork_id));
        if !fork_ids.is_empty() {
            replica.commit(&CatalogCommand::RenewForks { fork_ids, lease_ms: None }).await?;
            results = read_page().await?;
        }
        answers.extend(results.into_iter().map(|(answer, _)| answer));
        if queries.len() == 0 {
            let owners_over_quota = quotas.owners_over_quota.load_full();
            return Ok(DescriptorAnswers { answers, owners_over_quota });
        }
    }
}

/// Like [`answer_queries`], without descriptor leases.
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
            invalidations: (!catalog.may_have_changed_any_fork_after(validated_index))
                .then(Vec::new),
            lookups: keys.iter().map(|(key, _)| look_up(catalog, key, &ForkScope::All)).collect(),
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
