//! Lists and summarizes the catalog's forks.

use either::Either;
use forklog_api::{ForkPage, ForkSummary};
use forklog_core::TopicId;
use forklog_core::catalog::{Catalog, ForkEntry, ForkScope};
use forklog_logs::get_mode;

const MAX_PAGE_SIZE: usize = 10_000;

pub(crate) fn summarize_fork(catalog: &Catalog, entry: &ForkEntry, now_ms: i64) -> ForkSummary {
    let fork = &entry.descriptor;
    ForkSummary {
        name: fork.name.clone(),
        id: fork.id,
        parent_name: fork.parent_name.clone(),
        parent_id: fork.parent_id,
        root_topic: fork.root_name.clone(),
        owner: fork.owner.clone(),
        mode: get_mode(fork),
        is_stopped: catalog.is_stopped(entry),
        shared_with: fork
            .shared_with
            .iter()
            .filter(|user| catalog.has_user(user))
            .map(|user| user.name.clone())
            .collect(),
        depth: fork.depth,
        partition_count: fork.placement.partition_count,
        inherited_partition_count: entry.inherited_partition_count,
        created_at_ms: fork.created_at_ms,
        lease_ms: catalog.get_lease_ms(fork.id),
        expires_at_ms: catalog
            .get_remaining_lease_ms(fork.id)
            .map(|ms| now_ms.saturating_add_unsigned(ms)),
    }
}

pub(crate) fn list_forks<'a>(
    catalog: &'a Catalog,
    scope: &ForkScope,
    root_topic: Option<String>,
    after_name: &str,
    limit: u32,
    now_ms: i64,
) -> ForkPage {
    let is_selected = |fork: &&ForkEntry| {
        scope.contains_fork(&fork.descriptor)
            && root_topic.as_ref().is_none_or(|root| *root == fork.descriptor.root_name)
    };
    // A principal's own forks are few among all.
    let sort_by_name = |mut forks: Vec<&'a ForkEntry>| {
        forks.retain(|fork| *fork.descriptor.name > *after_name);
        forks.sort_unstable_by_key(|fork| &fork.descriptor.name);
        Either::Left(forks.into_iter())
    };
    let candidates = match scope {
        ForkScope::All => Either::Right(catalog.iter_forks_after(after_name)),
        ForkScope::User(user) => sort_by_name(catalog.iter_forks_of(&user.name).collect()),
        ForkScope::Branch(branch_id) => {
            sort_by_name(catalog.iter_branch_forks(*branch_id).collect())
        }
    };
    let mut selected = candidates.filter(is_selected);
    let page = selected.by_ref().take((limit as usize).clamp(1, MAX_PAGE_SIZE));
    let forks: Vec<_> = page.map(|fork| summarize_fork(catalog, fork, now_ms)).collect();
    ForkPage { next_name: selected.next().and(forks.last()).map(|fork| fork.name.clone()), forks }
}

pub(crate) fn list_fork_ids(catalog: &Catalog, owner: &str, scope: &ForkScope) -> Vec<TopicId> {
    let forks = match scope {
        ForkScope::Branch(branch_id) => Either::Left(catalog.iter_branch_forks(*branch_id)),
        _ => Either::Right(
            catalog.iter_forks_of(owner).filter(|fork| fork.descriptor.branch_id.is_none()),
        ),
    };
    // Sharing needs no consent, so other users' forks must not use up the limit.
    let is_listed = |ForkEntry { descriptor, .. }: &&ForkEntry| match scope {
        ForkScope::User(user) => scope.contains_fork(descriptor) && user.has_accepted(descriptor),
        _ => true,
    };
    forks.filter(is_listed).take(MAX_PAGE_SIZE).map(|fork| fork.descriptor.id).collect()
}

#[cfg(test)]
mod tests {
    use forklog_api::{Role, UserSettings};
    use forklog_core::catalog::{CatalogCommand, NewFork};
    use forklog_core::membership::Topology;

    use super::*;

    fn apply_command(catalog: &mut Catalog, command: CatalogCommand) -> TopicId {
        catalog.apply(catalog.get_index() + 1, command).unwrap()
    }

    fn create_fork(catalog: &mut Catalog, owner: &str) -> TopicId {
        let fork = Box::new(NewFork {
            name: format!("fork-{}", catalog.get_index()),
            parent_id: 0,
            expected_partition_count: None,
            owner: owner.into(),
            owner_id: None,
            is_created_by_admin: false,
            max_live_forks: None,
            branch_id: None,
            created_at_ms: 0,
            lease_ms: -1,
            requires_idempotence: None,
            configs: Vec::new(),
            request_digest: 0,
            prefixes: Default::default(),
            highest_term: 1,
            edit_layer: None,
            excluded_transactions: None,
            max_trimmed_time_ms: None,
            name_reuse: Default::default(),
        });
        apply_command(catalog, CatalogCommand::CreatePrivateTopic { fork, partition_count: 1 })
    }

    #[test]
    fn unaccepted_shares_do_not_use_up_the_list() {
        let (catalog, name) = (&mut Catalog::default(), "planner");
        let topology = Topology::new(Default::default(), vec![1], vec![vec![1]]);
        apply_command(catalog, CatalogCommand::Bootstrap { cluster_uid: 1, topology });
        let (grants, quotas, password_hash) = Default::default();
        let settings = UserSettings { name: name.into(), role: Role::Agent, grants, quotas };
        apply_command(catalog, CatalogCommand::CreateUser { settings, password_hash });
        for _ in 0..MAX_PAGE_SIZE {
            let (fork_id, added_users) = (create_fork(catalog, "other"), vec![name.into()]);
            let command = CatalogCommand::ShareFork { fork_id, added_users, removed_users: vec![] };
            apply_command(catalog, command);
        }
        let own_id = create_fork(catalog, name);
        let scope = ForkScope::User(catalog.get_map().users[name].get_reference());
        assert_eq!(list_fork_ids(catalog, name, &scope), [own_id]);
    }
}
