//! Keeps consumers of forks out of the rebalances and the offsets of a production group that has
//! the same group ID.

use kafka_protocol::ResponseError;

use crate::table::GroupScopes;
use crate::{BackendError, GroupKey, KafkaResult, Scope, TopicReference};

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
    // An agent's namespace has no production group, so its subscriptions may mix both kinds.
    if has_production_topic && (key.is_production() || fork_ids.is_empty()) {
        check_primary_subscription(scopes, topics).map(|()| Scope::Primary)
    } else if topics.iter().any(|(_, resolution)| resolution.is_err()) {
        Err(ResponseError::CoordinatorLoadInProgress)
    } else if fork_ids.is_empty() {
        Ok(Scope::Unresolved)
    } else {
        select_fork_scope(scopes, member_id, current_scope, &fork_ids)
    }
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
            Err(_) if primary.is_some() => ResponseError::CoordinatorLoadInProgress,
            _ => continue,
        };
        if !primary.is_some_and(|group| group.is_subscribed_to(name)) {
            return Err(error);
        }
    }
    Ok(())
}

/// Members that share a fork must share a scope, or its partitions would have two owners.
fn select_fork_scope(
    scopes: GroupScopes<'_>,
    member_id: &str,
    current_scope: Option<Scope>,
    fork_ids: &[u64],
) -> KafkaResult<Scope> {
    let mut overlapping_scopes = find_fork_consumers(scopes, fork_ids, member_id);
    match (overlapping_scopes.next(), overlapping_scopes.next(), current_scope) {
        (Some(_), Some(_), _) => Err(ResponseError::InconsistentGroupProtocol),
        (Some(scope), None, _) | (None, _, Some(scope @ Scope::Fork(_))) => Ok(scope),
        (None, _, _) => Ok(Scope::Fork(fork_ids[0])),
    }
}

/// The fork scopes in which a member other than `excluded_member_id` consumes one of the sorted
/// `fork_ids`.
fn find_fork_consumers(
    scopes: GroupScopes<'_>,
    fork_ids: &[u64],
    excluded_member_id: &str,
) -> impl Iterator<Item = Scope> {
    scopes.list_active().filter_map(move |(scope, group)| {
        let is_overlapping =
            scope != Scope::Primary && group.is_consuming_any(fork_ids, excluded_member_id);
        is_overlapping.then_some(scope)
    })
}

/// Checks that a sender whose member ID belongs to `scope` may commit offsets of `topic`. A simple
/// commit, which has no generation, requires that the topic's scope has no members.
pub fn check_commit_topic(
    key: &GroupKey,
    scopes: GroupScopes<'_>,
    scope: Scope,
    is_simple_commit: bool,
    topic: TopicReference,
) -> KafkaResult<()> {
    if key.is_production() && scope != Scope::Primary && !topic.is_fork {
        return Err(ResponseError::TopicAuthorizationFailed);
    }
    let has_members = || match topic.is_fork {
        true => find_fork_consumers(scopes, &[topic.id], "").next().is_some(),
        false => scopes.get_active(Scope::Primary).is_some(),
    };
    if is_simple_commit && has_members() {
        return Err(ResponseError::UnknownMemberId);
    }
    Ok(())
}
