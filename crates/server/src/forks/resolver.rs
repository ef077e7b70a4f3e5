//! Resolves names that the cluster map lacks, which are mostly forks.
//!
//! Descriptors are fetched on demand and cached. Each answer follows a controller read that began
//! after the request, and that names the forks dropped since the previous read. One such read serves
//! all requests that are waiting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_core::TopicId;
use forklog_core::catalog::{ClusterMap, ForkScope, Topic};
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::descriptor_cache::{CachedFork, DescriptorCache};
use super::{Access, Principal, Target};
use crate::controller::{ControllerRequest, Lookup, Resolution, TopicKey};
use crate::error::{RequestError, Result};
use crate::fork_uses::{ForkUse, UseGuard, UseReporter, UseTracker, UsedForks};
use crate::memory::Component;
use crate::node::{Node, TrafficClass};

/// A descriptor that was not used for one or two of these leaves the cache.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
const MAX_KEYS_PER_ROUND: usize = 4096;

struct Query {
    key: TopicKey,
    /// The query renews the lease of a fork that is in this scope.
    use_scope: Option<ForkScope>,
    /// Reports the use unless the controller answers the query.
    use_guard: Option<UseGuard>,
    reply: oneshot::Sender<Result<Target>>,
}

impl Query {
    fn send_answer(self, answer: Result<Target>) {
        self.use_guard.inspect(UseGuard::cancel_report);
        let _ = self.reply.send(answer);
    }
}

pub(crate) struct Resolver {
    pub map: Arc<ArcSwap<ClusterMap>>,
    pub uses: UseTracker,
    queries: mpsc::UnboundedSender<Query>,
}

pub(crate) struct ResolverRequests(mpsc::UnboundedReceiver<Query>, UseReporter);

impl Resolver {
    pub fn new(map: Arc<ArcSwap<ClusterMap>>) -> (Arc<Self>, ResolverRequests) {
        let (queries, receiver) = mpsc::unbounded_channel();
        let (uses, reporter) = UseTracker::new();
        (Arc::new(Self { map, uses, queries }), ResolverRequests(receiver, reporter))
    }

    fn find_topic(&self, key: &TopicKey) -> Option<Arc<Topic>> {
        let map = self.map.load();
        match key {
            TopicKey::Name(name) => map.get_topic(name).cloned(),
            TopicKey::Id(id) => map.get_topic_by_id(*id).cloned(),
        }
    }

    /// Authorizes nothing.
    pub fn look_up(
        &self,
        key: TopicKey,
        use_scope: Option<ForkScope>,
    ) -> impl Future<Output = Result<Target>> + use<> {
        let pending = self.find_topic(&key).ok_or_else(|| {
            let (reply, result) = oneshot::channel();
            let create_use = |scope| ForkUse { forks: UsedForks::One(key.clone()), scope };
            let use_guard = use_scope.clone().map(|scope| self.uses.record_use(create_use(scope)));
            let _ = self.queries.send(Query { key, use_scope, use_guard, reply });
            result
        });
        async move {
            match pending {
                Ok(topic) => Ok(Target::Topic(topic)),
                Err(result) => result
                    .await
                    .unwrap_or_else(|_| Err(RequestError::not_leader("the node is stopping"))),
            }
        }
    }
}

impl Node {
    pub fn find_topic(&self, key: &TopicKey) -> Option<Arc<Topic>> {
        self.resolver.find_topic(key)
    }

    /// The one place where a principal's name or ID becomes a target, and where `access` is
    /// authorized. Starts resolving at once, so that a caller can start many and then await them.
    pub fn resolve(
        &self,
        principal: &Principal,
        key: TopicKey,
        access: Access,
    ) -> impl Future<Output = Result<Target>> + use<> {
        let is_id = matches!(key, TopicKey::Id(_));
        let key = match key {
            TopicKey::Name(name) => TopicKey::Name(principal.get_stored_name(name)),
            key => key,
        };
        let (principal, lookup) = (
            principal.clone(),
            self.resolver.look_up(key, access.is_use().then(|| principal.get_fork_scope())),
        );
        let resolver = (access == Access::Use).then(|| self.resolver.clone());
        let owners_over_quota =
            (access == Access::Write).then(|| self.security.owners_over_quota.clone());
        async move {
            let target = lookup.await.map_err(|error| principal.strip_branch_name_from(error))?;
            // An ID must not reveal a name.
            if is_id && principal.authorize(Access::Inspect, &target).is_err() {
                return Err(TopicKey::Id(target.get_id()).create_missing_error());
            }
            principal.authorize(access, &target)?;
            if let Some(resolver) = resolver {
                principal.authorize_followed_sources(&resolver, &target).await?;
            }
            owners_over_quota.map_or(Ok(()), |owners| owners.check_append(&target)).map(|()| target)
        }
    }

    /// Confirms again that a topic or fork exists. Only for an ID that was already authorized.
    pub fn revalidate(&self, id: TopicId) -> impl Future<Output = Result<Target>> + use<> {
        self.resolver.look_up(TopicKey::Id(id), None)
    }

    pub fn list_visible_topics(&self, principal: &Principal) -> Vec<Target> {
        let map = self.map.load();
        let topics = map.iter_topics().cloned().map(Target::Topic);
        topics.filter(|topic| principal.authorize(Access::Inspect, topic).is_ok()).collect()
    }

    /// The forks that all-topic Metadata lists, and that patterns match under both group protocols: a
    /// branch's, or those outside branches that an agent owns or has accepted. Sharing needs no consent,
    /// so it alone must not feed a subscription.
    pub async fn list_own_forks(self: &Arc<Self>, principal: &Principal) -> Result<Vec<Target>> {
        if !principal.is_agent() {
            return Ok(Vec::new());
        }
        let request = ControllerRequest::ListForksOf {
            owner: principal.name.to_string(),
            scope: principal.get_fork_scope(),
        };
        let fork_ids: Vec<TopicId> = self.call_controller(TrafficClass::Fork, request).await?;
        let resolve = |fork_id| self.resolve(principal, TopicKey::Id(fork_id), Access::Inspect);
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
        access: Access,
    ) -> Result<Target> {
        self.resolve(principal, TopicKey::Name(name.to_owned()), access).await
    }
}

impl CachedFork {
    fn needs_renewal(&self, query: &Query, now: Duration) -> bool {
        self.covered_until.is_some_and(|time| time <= now)
            && query.use_scope.as_ref().is_some_and(|scope| scope.contains_fork(&self.descriptor))
    }
}

struct ForkCache {
    validated_index: u64,
    descriptors: DescriptorCache,
}

impl ForkCache {
    fn accept_lookup(
        &mut self,
        key: &TopicKey,
        lookup: Lookup,
        request_time: Duration,
    ) -> Result<Target> {
        match lookup {
            Lookup::Topic(topic) => Ok(Target::Topic(topic)),
            Lookup::Fork { descriptor, covered_ms } => {
                let covered_until =
                    covered_ms.map(|covered_ms| request_time + Duration::from_millis(covered_ms));
                self.descriptors.insert(descriptor.clone(), covered_until);
                Ok(Target::Fork { descriptor, catalog_index: self.validated_index })
            }
            Lookup::Missing { has_expired } => Err(match key {
                TopicKey::Name(name) if has_expired => RequestError::new(
                    ResponseError::UnknownTopicOrPartition,
                    format!("the fork {name} expired: its lease ended without use"),
                ),
                _ => key.create_missing_error(),
            }),
        }
    }

    /// Answers `queries`, except those whose cached fork this round invalidates, and those that
    /// are found to need a renewal.
    async fn run_round(&mut self, node: &Arc<Node>, queries: Vec<Query>) -> Vec<Query> {
        let request_time = node.environment.get_time_since_boot();
        let mut keys = BTreeMap::<TopicKey, bool>::new();
        for query in &queries {
            let is_use = match self.descriptors.find(&query.key) {
                Some(fork) if !fork.needs_renewal(query, request_time) => continue,
                Some(_) => true,
                None => matches!(query.use_scope, Some(ForkScope::All)),
            };
            *keys.entry(query.key.clone()).or_default() |= is_use;
        }
        let request = ControllerRequest::Resolve {
            validated_index: self.validated_index,
            keys: keys.clone().into_iter().collect(),
        };
        let resolution = match node.call_controller::<Resolution>(TrafficClass::Fork, request).await
        {
            Ok(resolution) => resolution,
            Err(error) => {
                let error = RequestError::not_leader(format!(
                    "cannot reach the fork catalog: {}",
                    error.message
                ));
                queries.into_iter().for_each(|query| drop(query.reply.send(Err(error.clone()))));
                return Vec::new();
            }
        };
        self.validated_index = resolution.catalog_index;
        self.descriptors.invalidate(resolution.invalidations);
        node.security.owners_over_quota.replace_owners(resolution.owners_over_quota);
        let mut results = BTreeMap::new();
        for (key, lookup) in keys.keys().zip(resolution.lookups) {
            let result = self.accept_lookup(key, lookup, request_time);
            results.insert(key, result);
        }
        let (mut unanswered, catalog_index) = (Vec::new(), self.validated_index);
        for query in queries {
            let result = results.get(&query.key).cloned().or_else(|| {
                let fork = self.descriptors.find(&query.key)?;
                Some(Ok(Target::Fork { descriptor: fork.descriptor.clone(), catalog_index }))
            });
            let is_renewal_due = keys.get(&query.key) == Some(&false)
                && self
                    .descriptors
                    .find(&query.key)
                    .is_some_and(|fork| fork.needs_renewal(&query, request_time));
            match result.filter(|_| !is_renewal_due) {
                Some(result) => query.send_answer(result),
                None => unanswered.push(query),
            }
        }
        unanswered
    }
}

impl ResolverRequests {
    pub async fn serve(mut self, node: Arc<Node>) {
        node.environment.spawn(Pool::Fork, self.1.send_reports(node.clone()));
        let descriptors = DescriptorCache::new(node.memory.budget.descriptor_cache);
        let mut cache = ForkCache { validated_index: 0, descriptors };
        let (mut queries, mut last_sweep) = (Vec::new(), Instant::now());
        loop {
            if queries.is_empty() {
                let _ = timeout(SWEEP_INTERVAL, self.0.recv_many(&mut queries, MAX_KEYS_PER_ROUND))
                    .await;
            }
            queries.retain(|query| !query.reply.is_closed());
            if !queries.is_empty() {
                queries = cache.run_round(&node, queries).await;
            }
            if last_sweep.elapsed() >= SWEEP_INTERVAL {
                last_sweep = Instant::now();
                cache.descriptors.remove_unused();
            }
            cache.descriptors.shrink_to_capacity();
            node.memory.record(Component::DescriptorCache, cache.descriptors.get_used_bytes());
        }
    }
}
