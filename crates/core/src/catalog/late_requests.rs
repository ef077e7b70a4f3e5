//! Refuses a client's command if its sender may have given up: the request has had its final answer,
//! or another connection has since reused the name or changed the setting that it acts on.
//! See `journal/decisions/request-order.md`.

use forklog_api::AdminErrorKind;
use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::request_history::{Event, HistoryEntry, RequestOrigin, Subject};
use super::{Catalog, CatalogCommand, CatalogError, CatalogResult, NameReuse};
use crate::membership::TopologyCommand;
use crate::{Feature, TopicId, compute_digest};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestGuard {
    /// Absent if the request cannot be late.
    pub origin: Option<RequestOrigin>,
    /// The sender gave the ID of its target, so a reuse of the name does not matter.
    pub is_bound_to_id: bool,
    /// The same for all attempts of a request with an ID.
    pub request_digest: Option<u64>,
    /// See [`RequestOrigin::legacy_time_us`]. The default follows every request.
    pub legacy_time_us: i64,
    pub is_production: bool,
}

impl Default for RequestGuard {
    fn default() -> Self {
        Self {
            origin: None,
            is_bound_to_id: false,
            request_digest: None,
            legacy_time_us: i64::MAX,
            is_production: false,
        }
    }
}

#[derive(Clone, Copy)]
enum Effect {
    /// The request means the current holder of the name.
    Use,
    Create {
        is_name_free: bool,
    },
    Change,
}

fn find_principal_name(command: &CatalogCommand) -> Option<&str> {
    match command {
        CatalogCommand::Audited { event, .. } => Some(&event.principal),
        CatalogCommand::WithForkPointBounds { command, .. } => find_principal_name(command),
        _ => None,
    }
}

/// Whether `command` creates a fork or branch without `name.reuse`. Its drop retires the name, which
/// refuses the creation's other attempts, so it need not supersede any request.
fn creates_single_use_name(command: &CatalogCommand) -> bool {
    match command {
        CatalogCommand::Audited { command, .. }
        | CatalogCommand::WithForkPointBounds { command, .. } => creates_single_use_name(command),
        CatalogCommand::CreateFork(fork) => fork.name_reuse == NameReuse::Refused,
        CatalogCommand::CreateBranch(branch) => branch.name_reuse == NameReuse::Refused,
        _ => false,
    }
}

impl Catalog {
    fn find_history(&self, subject: &Subject) -> Option<&HistoryEntry> {
        self.request_history.get_entry(subject.compute_key())
    }

    fn update_history(
        &mut self,
        guard: &RequestGuard,
        subject: &Subject,
        update: impl FnOnce(&mut HistoryEntry, Event),
    ) {
        let (key, index) = (subject.compute_key(), self.counters.index);
        let event = Event {
            exchange_id: guard.origin.unwrap_or_default().exchange_id,
            catalog_index: index,
            legacy_time_us: guard.legacy_time_us,
        };
        let history = &mut self.request_history;
        let evicted_key =
            history.update_entry(key, index, guard.is_production, |entry| update(entry, event));
        self.dirty_keys.extend(evicted_key.into_iter().chain([key]).map(Key::RequestHistory));
    }

    /// The entry outlives the name's holder, and makes the next creation a reuse.
    pub(super) fn record_name(&mut self, guard: &RequestGuard, name: &Subject) {
        self.update_history(guard, name, |_, _| {});
    }

    fn is_name_taken(&self, subject: &Subject) -> bool {
        match subject {
            Subject::LogName(name) => {
                self.check_name_is_free(name) == Err(CatalogError::AlreadyExists)
            }
            Subject::BranchName(name) => self.branch_ids.contains_key(name),
            Subject::UserName(name) => self.map.users.contains_key(name),
            _ => false,
        }
    }

    /// `id` is that of a topic, fork or branch.
    pub(super) fn find_name(&self, id: TopicId) -> Option<Subject> {
        let fork_name = self.forks.get(&id).map(|fork| &fork.descriptor.name);
        match fork_name.or(self.map.get_topic_by_id(id).map(|topic| &topic.name)) {
            Some(name) => Some(Subject::LogName(name.clone())),
            None => Some(Subject::BranchName(self.branches.get(&id)?.branch.name.clone())),
        }
    }

    fn list_effects(&self, command: &CatalogCommand) -> Vec<(Effect, Subject)> {
        use CatalogCommand::*;
        let create =
            |name| Some((Effect::Create { is_name_free: !self.is_name_taken(&name) }, name));
        let change = |subject| Some((Effect::Change, subject));
        let use_id = |id: &TopicId| Some((Effect::Use, self.find_name(*id)?));
        let use_user = |name: &String| Some((Effect::Use, Subject::UserName(name.clone())));
        let change_user = |name: &String, get_subject: fn(u64) -> Subject| {
            let user = self.map.users.get(name);
            vec![use_user(name), user.and_then(|user| change(get_subject(user.id)))]
        };
        let create_forks = || {
            command.list_new_forks().iter().flat_map(|fork| {
                [create(Subject::LogName(fork.name.clone())), use_id(&fork.parent_id)]
            })
        };
        let effects = match command {
            Audited { command, .. } | WithForkPointBounds { command, .. } => {
                return self.list_effects(command);
            }
            CreateTopic { name, .. } => vec![create(Subject::LogName(name.clone()))],
            Link(super::LinkCommand::Create(link)) => {
                let names = link.topics.iter().map(|(topic, _)| topic.name.clone());
                names.map(Subject::LogName).map(create).collect()
            }
            // These name the state that they replace.
            Link(_) => Vec::new(),
            CreateFork(_) | CreatePrivateTopic { .. } => create_forks().collect(),
            CreateBranch(new_branch) => {
                let name = Subject::BranchName(new_branch.branch.name.clone());
                create_forks().chain([create(name)]).collect()
            }
            CreateUser { settings, .. } => vec![create(Subject::UserName(settings.name.clone()))],
            Drop { name, .. } => vec![Some((Effect::Use, Subject::LogName(name.clone())))],
            DropBranch { branch_id: id }
            | DropForkTree { fork_id: id, .. }
            | AddPartitions { topic_id: id, .. }
            | AcceptFork { fork_id: id, .. } => vec![use_id(id)],
            DropUser { name } => vec![use_user(name)],
            AlterTopic { topic_id: id, .. } => vec![use_id(id), change(Subject::Settings(*id))],
            RenewForks { fork_ids, .. } => {
                let renew = |id| [use_id(id), change(Subject::Settings(*id))];
                fork_ids.iter().flat_map(renew).collect()
            }
            ShareFork { fork_id: id, added_users, .. } => {
                let users = added_users.iter().map(use_user);
                users.chain([use_id(id), change(Subject::Shares(*id))]).collect()
            }
            StartPromotion { fork_id: id } => vec![use_id(id), change(Subject::Promotions(*id))],
            RecordPromotionStart(start) => {
                vec![use_id(&start.fork_id), change(Subject::Promotions(start.fork_id))]
            }
            AlterUser { settings, .. } => change_user(&settings.name, Subject::Settings),
            SetPassword { name, .. } => change_user(name, Subject::Password),
            AdvanceStarts { starts, .. } => {
                starts.iter().map(|(log_id, _)| change(Subject::StartOffset(*log_id))).collect()
            }
            Topology(TopologyCommand::SetNodeState { node_id, .. }) => {
                vec![change(Subject::NodeState(*node_id))]
            }
            // No client's request is one of these. Classify a new command above if it can be.
            Bootstrap { .. }
            | Topology(_)
            | FinishPromotionSearch { .. }
            | SkipLostEntries { .. }
            | RewindShard { .. }
            | RewindCheckedShard(_)
            | RecoverController { .. }
            | RaiseProtocolVersion { .. }
            | FinishTopicDeletion { .. }
            | FinishForkClosure { .. }
            | ExpireRecords { .. }
            | SetBaseFences(_)
            | Tick { .. }
            | AdvanceClock { .. }
            | ExtendLeases { .. }
            | ChangeBranchPoints(_)
            | ReserveEditLayer
            | StopForks
            | FinishStop { .. }
            | ChargeTails(_)
            | NoChange
            | Guarded { .. }
            | Replay(_)
            | ObjectStore(_)
            | CloseRequest { .. } => Vec::new(),
        };
        effects.into_iter().flatten().collect()
    }

    /// Whether the history can have lost an event that supersedes `origin`.
    fn may_have_evicted_event(
        &self,
        origin: &RequestOrigin,
        effect: Effect,
        subject: &Subject,
    ) -> bool {
        if !self.map.supports(Feature::EvictionChecks)
            || !self.request_history.may_have_evicted_since(origin.catalog_index)
        {
            return false;
        }
        let entry = self.find_history(subject).filter(|entry| entry.change.catalog_index > 0);
        match (effect, entry) {
            (Effect::Create { is_name_free: false }, _) => false,
            (_, None) => true,
            // A creation after the eviction of its name does not count as a reuse.
            (Effect::Use, Some(entry)) => entry.change.supersedes(origin, &self.map),
            (Effect::Create { .. } | Effect::Change, Some(_)) => false,
        }
    }

    fn check_effect(
        &self,
        origin: &RequestOrigin,
        (effect, subject): &(Effect, Subject),
    ) -> Result<(), CatalogError> {
        let is_superseded = self.find_history(subject).is_some_and(|entry| match effect {
            Effect::Use => entry.reuse.supersedes(origin, &self.map),
            // The command itself refuses a name that is taken.
            Effect::Create { is_name_free } => {
                *is_name_free && entry.change.supersedes(origin, &self.map)
            }
            Effect::Change => entry.change.supersedes(origin, &self.map),
        });
        let is_superseded = is_superseded || self.may_have_evicted_event(origin, *effect, subject);
        if is_superseded { Err(CatalogError::Superseded) } else { Ok(()) }
    }

    /// For a request that changes the topic or fork `name` outside the catalog.
    pub fn check_name_not_reused(
        &self,
        origin: &RequestOrigin,
        name: String,
    ) -> Result<(), CatalogError> {
        self.check_effect(origin, &(Effect::Use, Subject::LogName(name)))
    }

    pub(super) fn find_admin_login_event(&self) -> Option<Event> {
        self.find_history(&Subject::AdminLogin).map(|entry| entry.change)
    }

    /// Returns the digest in [`Subject::AdminLogin`], and whether it can have changed since `origin`.
    pub fn check_admin_login(&self, origin: Option<RequestOrigin>) -> (u64, bool) {
        let effect = (Effect::Change, Subject::AdminLogin);
        let digest = self.find_admin_login_event().map_or(0, |event| event.exchange_id.0);
        (digest, origin.is_some_and(|origin| self.check_effect(&origin, &effect).is_err()))
    }

    /// Replicas of release 0.3 refuse a creation after another attempt's refusal, so all must do so
    /// until [`Feature::RequestOrder`].
    fn check_creation_not_refused(
        &self,
        origin: &RequestOrigin,
        command: &CatalogCommand,
        effects: &[(Effect, Subject)],
    ) -> Result<(), CatalogError> {
        let Some(principal_name) = find_principal_name(command) else { return Ok(()) };
        let creations = effects
            .iter()
            .filter(|(effect, _)| matches!(effect, Effect::Create { is_name_free: true }));
        creations
            .map(|(_, name)| u64::from_le_bytes(compute_digest(&(principal_name, name))))
            .map(Subject::RefusedCreation)
            .try_for_each(|refusals| self.check_effect(origin, &(Effect::Change, refusals)))
    }

    fn check_request_open(&self, guard: &RequestGuard) -> Result<(), CatalogError> {
        let find_outcome = |digest| self.find_history(&Subject::Request(digest))?.outcome;
        let outcome = guard.request_digest.and_then(find_outcome);
        outcome.map_or(Ok(()), |outcome| Err(CatalogError::RequestClosed { outcome }))
    }

    pub(super) fn apply_guarded(
        &mut self,
        raft_index: u64,
        guard: RequestGuard,
        command: CatalogCommand,
    ) -> CatalogResult {
        if let Some(result) = self.applied_requests.find_result(guard.request_digest) {
            return Ok(result);
        }
        self.check_request_open(&guard)?;
        let effects = self.list_effects(&command);
        if let Some(origin) = &guard.origin {
            let is_checked = |(effect, _): &&(Effect, _)| {
                !(guard.is_bound_to_id && matches!(effect, Effect::Use))
            };
            effects
                .iter()
                .filter(is_checked)
                .try_for_each(|effect| self.check_effect(origin, effect))?;
            if guard.request_digest.is_none() && !self.map.supports(Feature::RequestOrder) {
                self.check_creation_not_refused(origin, &command, &effects)?;
            }
        }
        let is_name_single_use =
            self.map.supports(Feature::RequestOrder) && creates_single_use_name(&command);
        // The next creation can follow at once, through any node. Topics and users are in the map.
        let expects_reuse = !is_name_single_use && !command.list_new_forks().is_empty();
        let result = self.apply(raft_index, command);
        for (effect, subject) in effects {
            match effect {
                Effect::Use => self.record_name(&guard, &subject),
                // Also after "already exists", so that no earlier attempt follows a drop.
                Effect::Create { is_name_free } if self.is_name_taken(&subject) => {
                    let entry = self.find_history(&subject);
                    let is_reuse = is_name_free && entry.is_some();
                    // A node repeats a creation whose name is dropped meanwhile, so a late one must
                    // not replace the event that supersedes it.
                    let is_late = (entry.zip(guard.origin))
                        .is_some_and(|(entry, origin)| entry.change.supersedes(&origin, &self.map));
                    self.update_history(&guard, &subject, |entry, event| {
                        entry.change =
                            if is_late || is_name_single_use { entry.change } else { event };
                        entry.reuse = if is_reuse { event } else { entry.reuse };
                    });
                    if is_reuse || expects_reuse {
                        self.request_history.last_superseding_index = self.counters.index;
                    }
                }
                Effect::Change if result != Err(CatalogError::Conflict) => {
                    self.update_history(&guard, &subject, |entry, event| entry.change = event);
                    self.request_history.last_superseding_index = self.counters.index;
                }
                Effect::Create { .. } | Effect::Change => {}
            }
        }
        result
    }

    /// Whether the last command has created a reusable name or changed a setting, so that requests
    /// are refused on a node that lacks its index.
    pub fn has_superseded_requests(&self) -> bool {
        self.request_history.last_superseding_index == self.counters.index
    }

    /// Returns the catalog's index if `subject` had an entry, and otherwise 0.
    pub(super) fn close_request(
        &mut self,
        guard: RequestGuard,
        subject: Option<Subject>,
        outcome: Result<(), AdminErrorKind>,
    ) -> CatalogResult {
        self.check_request_open(&guard)?;
        if let Some(request) = guard.request_digest.map(Subject::Request) {
            self.update_history(&guard, &request, |entry, _| entry.outcome = Some(outcome));
        }
        let Some(subject) = subject else { return Ok(0) };
        let result = self.find_history(&subject).map_or(0, |_| self.counters.index);
        self.update_history(&guard, &subject, |entry, event| {
            use Subject::*;
            if matches!(subject, Promotions(_) | AdminLogin | RefusedCreation(_)) {
                entry.change = event;
            }
        });
        Ok(result)
    }
}
