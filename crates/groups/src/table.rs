//! The volatile groups of one shard in one term, with an index of their deadlines.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::consumer::{Consumer, ConsumerGroup, EpochFloor};
use crate::group::Group;
use crate::limits::{MAX_SCOPES_PER_SHARD, MAX_SCOPES_PER_SHARD_FOR_FORKS};
use crate::quota::is_within_share;
use crate::{GroupBackend, GroupCommand, GroupKey, KafkaResult, Permit, Scope};

struct Entry {
    group: Group,
    /// The entry's key in `deadlines`. Never later than the group's next deadline.
    indexed_deadline: Option<Instant>,
    latest_write_id: u64,
    /// Its part of `fork_class_bytes`.
    charged_bytes: usize,
    /// Set while its next write waits for admission. Dropping it cancels the wait.
    admission: Option<oneshot::Receiver<()>>,
}

/// What one namespace uses of the table's limits.
#[derive(Clone, Copy, Default)]
struct Usage {
    scope_count: usize,
    fork_class_bytes: usize,
}

/// A write of a fork-class scope that must be admitted, and then passed to
/// [`GroupTable::start_admitted_write`]. It includes the changes that are made meanwhile.
pub struct PendingWrite {
    pub key: GroupKey,
    pub scope: Scope,
    pub byte_count: usize,
    /// Closes if the write is no longer needed.
    pub cancellation: oneshot::Sender<()>,
}

/// Identifies a command that must be replicated, and then reported to [`GroupTable::finish_write`].
pub struct ScopeWrite {
    key: GroupKey,
    scope: Scope,
    /// `None` under the consumer protocol, whose writes do not overlap.
    classic_write_id: Option<u64>,
    _permit: Option<Permit>,
}

/// A view of the scopes of one group that have members.
#[derive(Clone, Copy)]
pub struct GroupScopes<'a>(Option<&'a BTreeMap<Scope, Entry>>);

impl<'a> GroupScopes<'a> {
    pub fn get_active(self, scope: Scope) -> Option<&'a Group> {
        self.0?.get(&scope).map(|entry| &entry.group).filter(|group| group.has_members())
    }

    /// The primary scope comes first.
    pub fn list_active(self) -> impl Iterator<Item = (Scope, &'a Group)> {
        let groups = self.0.into_iter().flatten().map(|(scope, entry)| (*scope, &entry.group));
        groups.filter(|(_, group)| group.has_members())
    }

    /// The primary scope hides the others, so that forks do not change how a production group looks.
    pub fn list_visible(self) -> impl Iterator<Item = &'a Group> {
        let visible_count = if self.get_active(Scope::Primary).is_some() { 1 } else { usize::MAX };
        self.list_active().take(visible_count).map(|(_, group)| group)
    }
}

#[derive(Default)]
pub struct GroupTable {
    groups: BTreeMap<GroupKey, BTreeMap<Scope, Entry>>,
    scope_count: usize,
    /// What the quota charges for members.
    fork_class_bytes: usize,
    /// Of the namespaces with a scope.
    usages: BTreeMap<String, Usage>,
    /// Under the consumer protocol the client chooses its member ID, which so cannot name a scope.
    /// An entry stays until the member's removal is written.
    consumer_scopes: BTreeMap<(GroupKey, String), Scope>,
    deadlines: BTreeSet<(Instant, GroupKey, Scope)>,
    writes: Vec<(ScopeWrite, GroupCommand)>,
    pending_writes: Vec<PendingWrite>,
    latest_write_id: u64,
    pub epoch_floor: EpochFloor,
}

impl GroupTable {
    pub fn get_scopes(&self, key: &GroupKey) -> GroupScopes<'_> {
        GroupScopes(self.groups.get(key))
    }

    pub fn list_groups(&self, namespace: &str) -> impl Iterator<Item = (&str, GroupScopes<'_>)> {
        let first_key = GroupKey { namespace: namespace.to_owned(), group_id: String::new() };
        (self.groups.range(first_key..))
            .take_while(move |(key, _)| key.namespace == namespace)
            .map(|(key, scopes)| (key.group_id.as_str(), GroupScopes(Some(scopes))))
    }

    /// Finds a member that uses the consumer protocol.
    pub fn find_consumer(&self, key: &GroupKey, member_id: &str) -> Option<(Scope, &Consumer)> {
        let scope = *self.consumer_scopes.get(&(key.clone(), member_id.to_owned()))?;
        Some((scope, self.get_entry(key, scope)?.group.consumer.get_member(member_id)?))
    }

    pub fn index_consumer(&mut self, key: &GroupKey, member_id: &str, scope: Scope) {
        self.consumer_scopes.insert((key.clone(), member_id.to_owned()), scope);
    }

    /// Checks that `scope` exists or may be created.
    pub fn check_capacity(&self, key: &GroupKey, scope: Scope) -> KafkaResult<()> {
        let limit = match scope {
            Scope::Primary => MAX_SCOPES_PER_SHARD,
            Scope::Fork(_) | Scope::Unresolved => MAX_SCOPES_PER_SHARD_FOR_FORKS,
        };
        let scope_counts = (self.scope_count, self.get_usage(key).scope_count);
        let has_capacity =
            self.get_entry(key, scope).is_some() || is_within_limit(key, limit, scope_counts, 1);
        has_capacity.then_some(()).ok_or(ResponseError::GroupMaxSizeReached)
    }

    /// Checks that the members of agents and forks stay within the quota if `scope` grows by the
    /// result of `count_added_bytes`.
    pub fn check_quota(
        &self,
        key: &GroupKey,
        scope: Scope,
        backend: &impl GroupBackend,
        count_added_bytes: impl FnOnce(&Group) -> usize,
    ) -> KafkaResult<()> {
        if !key.is_fork_class(scope) {
            return Ok(());
        }
        let empty_group = Group::default();
        let group = self.get_entry(key, scope).map_or(&empty_group, |entry| &entry.group);
        let added_bytes = count_added_bytes(group);
        let used_bytes = (self.fork_class_bytes, self.get_usage(key).fork_class_bytes);
        let has_capacity = added_bytes == 0
            || is_within_limit(key, backend.get_quota().member_bytes, used_bytes, added_bytes);
        has_capacity.then_some(()).ok_or(ResponseError::GroupMaxSizeReached)
    }

    /// Runs `update` on a scope, which starts empty if it does not exist and is freed if it ends
    /// empty. Collects the write and the deadline that result.
    pub fn update_group<T>(
        &mut self,
        key: &GroupKey,
        scope: Scope,
        update: impl FnOnce(&mut Group) -> T,
    ) -> T {
        self.update_entry(key, scope, None, update)
    }

    pub fn start_admitted_write(&mut self, write: &PendingWrite, permit: Permit) {
        if !write.cancellation.is_closed() {
            self.update_entry(&write.key, write.scope, Some(permit), |_| ());
        }
    }

    /// `permit` admits the scope's next write.
    fn update_entry<T>(
        &mut self,
        key: &GroupKey,
        scope: Scope,
        mut permit: Option<Permit>,
        update: impl FnOnce(&mut Group) -> T,
    ) -> T {
        let usage = match self.usages.get_mut(&key.namespace) {
            Some(usage) => usage,
            None => self.usages.entry(key.namespace.clone()).or_default(),
        };
        let scopes = match self.groups.get_mut(key) {
            Some(scopes) => scopes,
            None => self.groups.entry(key.clone()).or_default(),
        };
        let entry = scopes.entry(scope).or_insert_with(|| {
            self.scope_count += 1;
            usage.scope_count += 1;
            Entry {
                group: Group { consumer: ConsumerGroup::new(self.epoch_floor), ..Group::default() },
                indexed_deadline: None,
                latest_write_id: 0,
                charged_bytes: 0,
                admission: None,
            }
        });
        let result = update(&mut entry.group);
        let group_epoch = entry.group.consumer.get_epoch();
        self.epoch_floor.record_epoch(group_epoch);
        if key.is_fork_class(scope) {
            let new_bytes = entry.group.count_bytes();
            let old_bytes = std::mem::replace(&mut entry.charged_bytes, new_bytes);
            for total_bytes in [&mut self.fork_class_bytes, &mut usage.fork_class_bytes] {
                *total_bytes = *total_bytes + new_bytes - old_bytes;
            }
        }

        // The removal of the last member is small, and must precede a deletion of the group.
        let is_admitted =
            permit.is_some() || !key.is_fork_class(scope) || !entry.group.has_members();
        if is_admitted {
            entry.admission = None;
        } else if entry.admission.is_none()
            && let Some(byte_count) = entry.group.measure_next_write()
        {
            let (cancellation, admission) = oneshot::channel();
            entry.admission = Some(admission);
            let key = key.clone();
            self.pending_writes.push(PendingWrite { key, scope, byte_count, cancellation });
        }
        let mut create_write = |classic_write_id| ScopeWrite {
            key: key.clone(),
            scope,
            classic_write_id,
            _permit: permit.take(),
        };
        if is_admitted && entry.group.classic.start_write() {
            self.latest_write_id += 1;
            entry.latest_write_id = self.latest_write_id;
            let membership = entry.group.classic.build_membership();
            let command = GroupCommand::StoreMembership {
                key: key.clone(),
                scope,
                membership,
                records_history: true,
            };
            self.writes.push((create_write(Some(self.latest_write_id)), command));
        }
        if is_admitted && let Some((changes, silences)) = entry.group.consumer.start_write() {
            for (member_id, _) in changes.iter().filter(|(_, record)| record.is_none()) {
                let index_key = (key.clone(), member_id.clone());
                if self.consumer_scopes.get(&index_key) == Some(&scope) {
                    self.consumer_scopes.remove(&index_key);
                }
            }
            let key = key.clone();
            let command = match silences.is_empty() {
                true => GroupCommand::StoreConsumers { key, scope, changes, group_epoch },
                false => GroupCommand::StoreConsumersWithSilences {
                    key,
                    scope,
                    changes,
                    silences,
                    group_epoch,
                },
            };
            self.writes.push((create_write(None), command));
        }

        // Heartbeats and commits only postpone the deadline, so they leave the index unchanged.
        let deadline = entry.group.get_next_deadline();
        if !matches!((entry.indexed_deadline, deadline), (Some(old), Some(new)) if old <= new) {
            if let Some(old) = std::mem::replace(&mut entry.indexed_deadline, deadline) {
                self.deadlines.remove(&(old, key.clone(), scope));
            }
            self.deadlines.extend(deadline.map(|new| (new, key.clone(), scope)));
        }

        if entry.group.is_unused() {
            scopes.remove(&scope);
            self.scope_count -= 1;
            usage.scope_count -= 1;
            if usage.scope_count == 0 {
                self.usages.remove(&key.namespace);
            }
            if scopes.is_empty() {
                self.groups.remove(key);
            }
        }
        result
    }

    pub fn take_writes(&mut self) -> Vec<(ScopeWrite, GroupCommand)> {
        std::mem::take(&mut self.writes)
    }

    pub fn take_pending_writes(&mut self) -> Vec<PendingWrite> {
        std::mem::take(&mut self.pending_writes)
    }

    pub fn finish_write(&mut self, write: &ScopeWrite, result: KafkaResult<()>, now: Instant) {
        let latest_id = self.get_entry(&write.key, write.scope).map(|entry| entry.latest_write_id);
        self.update_group(&write.key, write.scope, |group| match write.classic_write_id {
            None => group.consumer.finish_write(result, now),
            id if id == latest_id => group.classic.finish_write(result, now),
            Some(_) => {}
        });
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _, _)| *deadline)
    }

    pub fn handle_timeouts(&mut self, now: Instant) {
        while self.get_next_deadline().is_some_and(|deadline| deadline <= now)
            && let Some((_, key, scope)) = self.deadlines.pop_first()
        {
            if let Some(entry) = self.groups.get_mut(&key).and_then(|scopes| scopes.get_mut(&scope))
            {
                entry.indexed_deadline = None;
            }
            self.update_group(&key, scope, |group| group.handle_timeouts(now));
        }
    }

    fn get_usage(&self, key: &GroupKey) -> Usage {
        self.usages.get(&key.namespace).copied().unwrap_or_default()
    }

    fn get_entry(&self, key: &GroupKey, scope: Scope) -> Option<&Entry> {
        self.groups.get(key)?.get(&scope)
    }
}

/// Production's namespace has a table of its own, and so no share. See [`is_within_share`].
fn is_within_limit(
    key: &GroupKey,
    limit: usize,
    used: (usize, usize),
    added_amount: usize,
) -> bool {
    match key.is_production() {
        true => used.0 + added_amount <= limit,
        false => is_within_share(limit, used, added_amount),
    }
}
