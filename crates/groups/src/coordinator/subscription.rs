//! Resolves the names and the pattern that a member of the consumer protocol subscribes to.

use std::collections::BTreeSet;

use kafka_protocol::ResponseError;
use regex_lite::{Regex, RegexBuilder};
use tokio::time::timeout;

use super::consumer_request::Rejection;
use super::{CATALOG_TIMEOUT, Coordinator};
use crate::consumer::SubscriptionUpdate;
use crate::limits::{MAX_COMPILED_PATTERN_BYTES, MAX_PATTERN_BYTES};
use crate::scope::Resolution;
use crate::{
    BackendError, ConsumerProfile, GroupBackend, GroupKey, RequestContext, Scope, SubscribedTopic,
};

pub(super) struct ResolvedSubscription {
    pub profile: ConsumerProfile,
    /// Read before the names were resolved.
    topics_version: u64,
    resolutions: Vec<(String, Resolution)>,
}

impl ResolvedSubscription {
    pub fn list_resolutions(&self) -> Vec<(&str, Resolution)> {
        self.resolutions.iter().map(|(name, resolution)| (name.as_str(), *resolution)).collect()
    }

    /// Production's primary scope is never assigned a fork.
    pub fn into_update(self, key: &GroupKey, scope: Scope) -> SubscriptionUpdate {
        let topics = self.resolutions.into_iter().filter_map(|(name, resolution)| {
            let reference = resolution.ok()??;
            (key.is_fork_class(scope) || !reference.is_fork)
                .then_some(SubscribedTopic { name, reference })
        });
        let topics_version = Some(self.topics_version);
        SubscriptionUpdate { profile: self.profile, topics: topics.collect(), topics_version }
    }
}

impl<B: GroupBackend> Coordinator<B> {
    /// A pattern matches the names in the sender's all-topic Metadata, as under the classic protocol.
    /// With `is_production_only`, only production topics count, so that the controller is not needed.
    pub(super) async fn resolve_subscription(
        &self,
        context: &RequestContext<B::Principal>,
        profile: ConsumerProfile,
        is_production_only: bool,
    ) -> Result<ResolvedSubscription, Rejection> {
        let backend = &self.dependencies.backend;
        let topics_version = backend.get_topics_version();
        let pattern = profile.topic_pattern.as_deref().map(compile_pattern).transpose()?;
        let mut names = BTreeSet::new();
        if !is_production_only {
            names.clone_from(&profile.topic_names);
        }
        if is_production_only || pattern.is_some() {
            names.extend(backend.list_topic_names(|name| {
                profile.topic_names.contains(name)
                    || pattern.as_ref().is_some_and(|pattern| pattern.is_match(name))
            }));
        }
        if let Some(pattern) = &pattern {
            let forks = timeout(CATALOG_TIMEOUT, backend.list_fork_names(&context.principal));
            let Ok(Ok(forks)) = forks.await else {
                // As for any unconfirmed name, a member keeps its partitions and a join fails.
                let resolutions = vec![(String::new(), Err(BackendError::Unavailable))];
                return Ok(ResolvedSubscription { profile, topics_version, resolutions });
            };
            names.extend(forks.into_iter().filter(|name| pattern.is_match(name)));
            // A match that the sender may not read is not part of its subscription.
            let matches = &names - &profile.topic_names;
            let borrowed_matches = Vec::from_iter(matches.iter().map(String::as_str));
            for (name, log) in
                matches.iter().zip(self.resolve_logs(context, &borrowed_matches).await)
            {
                let is_unreadable = match log {
                    Ok(log) => log.is_none_or(|log| !log.is_readable),
                    // A new grant changes the version of the topics, so this needs no confirmation.
                    Err(_) => backend.is_topic_forbidden(&context.principal, name),
                };
                if is_unreadable {
                    names.remove(name);
                }
            }
        }
        let borrowed_names = Vec::from_iter(names.iter().map(String::as_str));
        let resolutions = self.resolve_topics(context, &borrowed_names).await;
        let resolutions = names.into_iter().zip(resolutions).collect();
        Ok(ResolvedSubscription { profile, topics_version, resolutions })
    }
}

/// As in Kafka, the pattern has RE2 syntax and must match a whole name.
fn compile_pattern(pattern: &str) -> Result<Regex, Rejection> {
    let reject = |reason: String| {
        let message = format!("the pattern {pattern:.80} is invalid: {reason}");
        Rejection::new(ResponseError::InvalidRegularExpression, message)
    };
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(reject(format!("it has more than {MAX_PATTERN_BYTES} bytes")));
    }
    let compile =
        |text: &str| RegexBuilder::new(text).size_limit(MAX_COMPILED_PATTERN_BYTES).build();
    // The enclosing group would make some unbalanced patterns valid, such as `a)|(b`.
    let anchored = compile(pattern).and_then(|_| compile(&format!("^(?:{pattern})$")));
    anchored.map_err(|error| reject(error.to_string()))
}
