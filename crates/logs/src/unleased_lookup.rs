//! Lookups below protocol version 4, which has no descriptor leases.

use forklog_cluster::protocol::{
    DescriptorAnswer, DescriptorAnswers, DescriptorQuery, Lookup, Resolve,
};
use forklog_cluster::{Cluster, Result};

/// Takes a second request if a use must renew its fork's lease, since only the descriptor shows
/// whether the fork is in the query's scope.
pub(crate) async fn look_up_without_leases(
    cluster: &Cluster,
    queries: Vec<DescriptorQuery>,
) -> Result<DescriptorAnswers> {
    let resolve_keys = |use_flags: Vec<bool>| {
        let keys = queries.iter().map(|query| query.key.clone()).zip(use_flags).collect();
        cluster.query_catalog(Resolve { validated_index: u64::MAX, keys })
    };
    let mut resolution = resolve_keys(vec![false; queries.len()]).await?;
    let is_renewal_due = |(query, lookup): (&DescriptorQuery, &Lookup)| {
        matches!((&query.use_scope, lookup),
            (Some(scope), Lookup::Fork { descriptor, covered_ms: Some(0) })
                if scope.contains_fork(descriptor))
    };
    let use_flags = Vec::from_iter(queries.iter().zip(&resolution.lookups).map(is_renewal_due));
    if use_flags.contains(&true) {
        resolution = resolve_keys(use_flags).await?;
    }
    let catalog_index = resolution.catalog_index;
    let convert_lookup = |lookup| match lookup {
        Lookup::Topic(topic) => DescriptorAnswer::Topic(topic),
        Lookup::Fork { descriptor, .. } => {
            DescriptorAnswer::Fork { descriptor: Some(descriptor), catalog_index, lease_ms: 0 }
        }
        Lookup::Missing { has_expired } => DescriptorAnswer::Missing { has_expired },
    };
    Ok(DescriptorAnswers {
        answers: resolution.lookups.into_iter().map(convert_lookup).collect(),
        owners_over_quota: resolution.owners_over_quota,
    })
}
