//! Keeps consumers of forks out of the rebalances and the offsets of a production group that has
//! the same group ID.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use tokio::time::Instant;

use crate::table::{GroupScopes, GroupTable};
use crate::{BackendError, GroupBackend, GroupKey, KafkaResult, Scope, TopicReference};

const FORK_SUFFIX: &str = ".fork-";
const UNRESOLVED_SUFFIX: &str = ".unresolved";

/// What a name denotes: `Ok(None)` if it does not exist, `Err` if the catalog did not answer.
pub type Resolution = Result<Option<TopicReference>, BackendError>;

impl Scope {
    /// The scope follows `nonce`, so no `prefix` that a client chooses can be mistaken for it.
    pub(crate) fn format_member_id(self, prefix: &str, nonce: u128) -> String {
        match self {
            Self::Primary => format!("{prefix}-{nonce:032x}"),
            Self::Fork(fork_id) => format!("{prefix}-{nonce:032x}{FORK_SUFFIX}{fork_id}"),
            Self::Unresolved => format!("{prefix}-{nonce:032x}{UNRESOLVED_SUFFIX}"),
        }
    }

    pub(crate) fn from_member_id(member_id: &str) -> Self {
        if member_id.ends_with(UNRESOLVED_SUFFIX) {
            return Self::Unresolved;
        }
        let fork_id = member_id.rsplit_once(FORK_SUFFIX).and_then(|(_, id)| id.parse().ok());
        fork_id.map_or(Self::Primary, Self::Fork)
    }
}

/// The forks among `topics`, in ascending order.
fn list_fork_ids(topics: &[(&str, Resolution)]) -> Vec<u64> {
    let references = topics.iter().filter_map(|(_, resolution)| resolution.ok().flatten());
    let mut fork_ids: Vec<_> =
        references.filter(|topic| topic.is_fork).map(|fork| fork.id).collect();
    fork_ids.sort_unstable();
    fork_ids
}

/// Selects the scope of a consumer that is in `current_scope` and subscribes to `topics`.
pub fn select_scope(
    key: &GroupKey,
    scopes: GroupScopes<'_>,
    member_id: &str,
    current_scope: Option<Scope>,
    topics: &[(&str, Resolution)],
) -> KafkaResult<Scope> {
    let fork_ids = list_fork_ids(topics);
    let has_production_topic = topics
        .iter()
        .any(|(_, resolution)| matches!(resolution, Ok(Some(topic)) if !topic.is_fork));
    if has_production_topic && (key.is_production() || fork_ids.is_empty()) {
        check_primary_subscription(scopes, topics)?;
        if key.is_production() {
            return Ok(Scope::Primary);
        }
    } else if topics.iter().any(|(_, resolution)| resolution.is_err()) {
        return Err(ResponseError::CoordinatorLoadInProgress);
    } else if fork_ids.is_empty() {
        return Ok(Scope::Unresolved);
    }
    // Members that share a log must share a scope, or its partitions would have two owners. An
    // agent's namespace has no production group, so its scopes may mix topics and forks.
    // The unresolved scope has no partitions, and its members are about to leave it too.
    let mut overlapping_scopes =
        find_consumers(key, scopes, topics, member_id).filter(|&scope| scope != Scope::Unresolved);
    let is_alone = |scope| !scopes.get_active(scope).is_some_and(|g| g.has_other_member(member_id));
    match (overlapping_scopes.next(), overlapping_scopes.next(), current_scope) {
        (Some(_), Some(_), _) => Err(ResponseError::InconsistentGroupProtocol),
        (Some(scope), None, _) => Ok(scope),
        (None, _, Some(scope @ Scope::Fork(_))) if !fork_ids.is_empty() && is_alone(scope) => {
            Ok(scope)
        }
        (None, _, _) if has_production_topic => Ok(Scope::Primary),
        (None, _, _) => Ok(find_empty_scope(scopes, fork_ids[0])),
    }
}

/// A sole member that changes its subscription keeps its scope, so that of `fork_id` can have members
/// that consume only other forks. The alternatives differ in the high bits, unlike the IDs of forks.
fn find_empty_scope(scopes: GroupScopes<'_>, fork_id: u64) -> Scope {
    let mut candidates = (0..u64::MAX).map(|index| Scope::Fork(fork_id ^ index.reverse_bits()));
    candidates.find(|&scope| scopes.get_active(scope).is_none()).expect("scopes are limited")
}

/// Refuses a subscription that would bring a fork, or an unconfirmed name, into the primary
/// scope. Names that the scope already subscribes to are part of the production application.
fn check_primary_subscription(
    scopes: GroupScopes<'_>,
    topics: &[(&str, Resolution)],
) -> KafkaResult<()> {
    let primary = scopes.get_active(Scope::Primary);
    for (name, resolution) in topics {
        let error = match resolution {
            Ok(Some(topic)) if topic.is_fork => ResponseError::InconsistentGroupProtocol,
            Err(_) => ResponseError::CoordinatorLoadInProgress,
            _ => continue,
        };
        if !primary.is_some_and(|group| group.is_subscribed_to(name)) {
            return Err(error);
        }
    }
    Ok(())
}

/// The scopes in which a member other than `excluded_member_id` consumes one of `topics`, apart from
/// production's primary scope.
fn find_consumers(
    key: &GroupKey,
    scopes: GroupScopes<'_>,
    topics: &[(&str, Resolution)],
    excluded_member_id: &str,
) -> impl Iterator<Item = Scope> {
    let existing = topics.iter().filter(|(_, resolution)| *resolution != Ok(None));
    let names = BTreeSet::from_iter(existing.clone().map(|(name, _)| *name));
    let ids = BTreeSet::from_iter(existing.filter_map(|(_, topic)| Some(topic.ok()??.id)));
    scopes.list_active().filter_map(move |(scope, group)| {
        let is_overlapping =
            key.is_fork_class(scope) && group.is_consuming_any(&names, &ids, excluded_member_id);
        is_overlapping.then_some(scope)
    })
}

/// Whether production's primary scope is assigned the fork `name`. A classic member keeps its
/// assignment when a fork takes the name of its deleted topic.
fn is_assigned_to_production(key: &GroupKey, scopes: GroupScopes<'_>, name: &str) -> bool {
    let primary = scopes.get_active(Scope::Primary).filter(|_| key.is_production());
    primary.is_some_and(|group| group.classic.is_assigned(name))
}

/// Fails while production's primary scope is assigned one of `topics`, which a member of `scope`
/// is about to consume. It starts the rebalance that revokes them.
pub fn revoke_production_forks(
    table: &mut GroupTable,
    key: &GroupKey,
    scope: Scope,
    topics: &[(&str, Resolution)],
    now: Instant,
) -> KafkaResult<()> {
    let scopes = table.get_scopes(key);
    let mut forks = topics.iter().filter(|(_, topic)| matches!(topic, Ok(Some(t)) if t.is_fork));
    if scope == Scope::Primary
        || !forks.any(|(name, _)| is_assigned_to_production(key, scopes, name))
    {
        return Ok(());
    }
    table.update_group(key, Scope::Primary, |group| group.classic.start_rebalance(now));
    Err(ResponseError::CoordinatorLoadInProgress)
}

/// If `scope` is production's primary one, returns the topics that a classic member of a fork's scope
/// consumes under its dropped fork's name. It does until its next heartbeat evicts it.
pub fn list_topics_of_fork_members(
    key: &GroupKey,
    scopes: GroupScopes<'_>,
    scope: Scope,
    backend: &impl GroupBackend,
) -> BTreeSet<String> {
    if !key.is_production() || scope != Scope::Primary {
        return BTreeSet::new();
    }
    list_fork_member_logs(scopes)
        .filter(|&(name, log_id)| backend.find_topic_id(name) > Some(log_id))
        .map(|(name, _)| name.to_owned())
        .collect()
}

/// The names and the log IDs of the classic members of all forks' scopes.
fn list_fork_member_logs(scopes: GroupScopes<'_>) -> impl Iterator<Item = (&str, u64)> {
    (scopes.list_active().filter(|(scope, _)| matches!(scope, Scope::Fork(_))))
        .flat_map(|(_, group)| group.classic.list_members())
        .flat_map(|member| member.list_bound_logs())
}

/// Like [`list_topics_of_fork_members`], for `topics`, which can be newer than this node's map.
pub fn has_outdated_fork_consumer(
    key: &GroupKey,
    scopes: GroupScopes<'_>,
    scope: Scope,
    topics: &[(&str, Resolution)],
) -> bool {
    if !key.is_production() || scope != Scope::Primary {
        return false;
    }
    let topics = topics.iter().filter_map(|(name, topic)| Some((*name, topic.ok()??)));
    let ids = BTreeMap::from_iter(topics.filter(|(_, t)| !t.is_fork).map(|(name, t)| (name, t.id)));
    list_fork_member_logs(scopes).any(|(name, log_id)| ids.get(name).is_some_and(|&id| id > log_id))
}

/// Checks that a sender whose member ID belongs to `scope` may commit offsets of `topic`. A simple
/// commit, which has no generation, requires that the topic's scope has no members.
pub fn check_commit_topic(
    key: &GroupKey,
    scopes: GroupScopes<'_>,
    scope: Scope,
    is_simple_commit: bool,
    name: &str,
    topic: TopicReference,
) -> KafkaResult<()> {
    if key.is_production() && scope != Scope::Primary && !topic.is_fork {
        return Err(ResponseError::TopicAuthorizationFailed);
    }
    let is_consumed =
        || find_consumers(key, scopes, &[(name, Ok(Some(topic)))], "").next().is_some();
    let has_members = || match topic.is_fork {
        true => is_consumed() || is_assigned_to_production(key, scopes, name),
        false => {
            scopes.get_active(Scope::Primary).is_some() || (!key.is_production() && is_consumed())
        }
    };
    if is_simple_commit && has_members() {
        return Err(ResponseError::UnknownMemberId);
    }
    Ok(())
}
