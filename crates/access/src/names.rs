//! Resolves a principal's names and IDs, and authorizes their use.

use std::sync::Arc;

use forklog_cluster::protocol::{ListForksOf, TopicKey};
use forklog_cluster::{
    Cluster, FreshMap, RequestError, Result, TrafficClass, create_expired_error,
};
use forklog_core::TopicId;
use forklog_logs::{LogDirectory, Target};
use futures::future::Either;

use crate::authorization::Permission;
use crate::principal::Principal;

/// Stands for a name that the principal may not see. No topic or fork can have it.
pub const HIDDEN_NAME: &str = "(hidden)";

pub struct NameResolver {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) directory: Arc<LogDirectory>,
}

impl NameResolver {
    /// The one place where a principal's name or ID becomes a target, and where `permission` is
    /// authorized. Starts resolving at once, so that a caller can start many and then await them.
    pub fn resolve(
        &self,
        principal: &Principal,
        key: TopicKey,
        permission: Permission,
    ) -> impl Future<Output = Result<Target>> + use<> {
        let is_id = matches!(key, TopicKey::Id(_));
        let key = match key {
            TopicKey::Name(name) => TopicKey::Name(principal.get_stored_name(name)),
            key => key,
        };
        let scope = permission.is_use().then(|| principal.get_fork_scope());
        let unscoped_name = match &key {
            TopicKey::Name(name) if scope.is_none() && principal.has_fork_scope() => {
                Some((name.clone(), self.directory.clone()))
            }
            _ => None,
        };
        let lookup = if self.cluster.map.load().version > 0 {
            Either::Left(self.directory.look_up(key, scope))
        } else {
            let (cluster, directory) = (self.cluster.clone(), self.directory.clone());
            Either::Right(Box::pin(async move {
                cluster.wait_for_first_map().await?;
                directory.look_up(key, scope).await
            }))
        };
        // Metadata is only a hint, and its other uses have the controller confirm the map.
        let lease = match permission {
            Permission::Inspect => Ok(()),
            _ => self.cluster.check_map_lease(),
        };
        let principal = principal.clone();
        let is_read = permission.is_use() && permission != Permission::Write;
        let directory = is_read.then(|| self.directory.clone());
        async move {
            lease?;
            let result = match (lookup.await, unscoped_name) {
                // Only a lookup with a scope shows whether the principal may learn of the expiry.
                (Err(error), Some((name, directory))) if error == create_expired_error(&name) => {
                    let scope = Some(principal.get_fork_scope());
                    Box::pin(directory.look_up(TopicKey::Name(name), scope)).await
                }
                (result, _) => result,
            };
            let target = result.map_err(|error| principal.strip_branch_name_from(error))?;
            // An ID must not reveal a name.
            if is_id && principal.authorize(Permission::Inspect, &target).is_err() {
                return Err(TopicKey::Id(target.get_id()).create_missing_error());
            }
            principal.authorize(permission, &target)?;
            if let Some(directory) = directory {
                principal.authorize_followed_sources(&directory, &target).await?;
            }
            Ok(target)
        }
    }

    /// Call it after reading records of `target`, and before sending them: they can have been
    /// appended after the access ended.
    pub async fn reauthorize_read(&self, principal: &Principal, target: &Target) -> Result<()> {
        if target.is_fork() {
            self.resolve(principal, TopicKey::Id(target.get_id()), Permission::Use).await?;
        }
        self.cluster.wait_for_map_lease().await?;
        principal.confirm_unchanged(&self.cluster).await
    }

    /// Returns the name of the parent of the fork `fork_id` of `owner`, as `principal` may see it.
    pub async fn get_visible_parent_name(
        &self,
        principal: &Principal,
        (fork_id, owner): (TopicId, &str),
        (parent_id, parent_name): (TopicId, &str),
    ) -> Result<String> {
        // The owner has named the parent itself.
        if principal.is_sharee_of(fork_id, owner) && !parent_name.is_empty() {
            match self.resolve(principal, TopicKey::Id(parent_id), Permission::Inspect).await {
                Err(error) if error.is_not_found() => return Ok(HIDDEN_NAME.into()),
                result => drop(result?),
            }
        }
        Ok(principal.strip_branch_name(parent_name).into())
    }

    pub fn list_visible_topics(&self, principal: &Principal, map: &FreshMap) -> Vec<Target> {
        let topics = map.iter_topics().cloned().map(Target::Topic);
        topics.filter(|topic| principal.authorize(Permission::Inspect, topic).is_ok()).collect()
    }

    /// The forks that all-topic Metadata lists, and that patterns match under both group protocols: a
    /// branch's, or those outside branches that an agent owns or has accepted. Sharing needs no consent,
    /// so it alone must not feed a subscription.
    pub async fn list_own_forks(&self, principal: &Principal) -> Result<Vec<Target>> {
        if !principal.is_agent() {
            return Ok(Vec::new());
        }
        let request =
            ListForksOf { owner: principal.name.to_string(), scope: principal.get_fork_scope() };
        let fork_ids: Vec<TopicId> =
            self.cluster.call_controller(TrafficClass::Fork, request).await?;
        let resolve = |fork_id| self.resolve(principal, TopicKey::Id(fork_id), Permission::Inspect);
        let results = futures::future::join_all(fork_ids.into_iter().map(resolve)).await;
        results
            .into_iter()
            .filter(|result| match result {
                Ok(Target::Fork { descriptor, .. }) => principal.has_accepted(descriptor),
                result => !result.as_ref().is_err_and(RequestError::is_not_found),
            })
            .collect()
    }

    pub async fn resolve_name(
        &self,
        principal: &Principal,
        name: &str,
        permission: Permission,
    ) -> Result<Target> {
        self.resolve(principal, TopicKey::Name(name.to_owned()), permission).await
    }

    /// Resolves the name that the request acts on, which must have the request's expected ID.
    pub async fn resolve_request_target(
        &self,
        principal: &Principal,
        name: &str,
        permission: Permission,
    ) -> Result<Target> {
        let target = self.resolve_name(principal, name, permission).await?;
        principal.attempt.check_id(name, target.get_id()).map(|()| target)
    }
}
