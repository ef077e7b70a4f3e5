//! A continuous fork receives new records, so it is readable only while their sources are.

use std::sync::Arc;

use forklog_api::CONFIG_ADMIN_NAME;
use forklog_cluster::protocol::{Lookup, Resolve, TopicKey};
use forklog_cluster::{Cluster, Identity, RequestError, Result};
use forklog_core::TopicId;
use forklog_core::catalog::{ClusterMap, ForkScope, UserReference};
use forklog_core::fork::ForkDescriptor;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{LogDirectory, Target};

use crate::authorization::Permission;
use crate::principal::Principal;

fn is_permitted(
    map: &ClusterMap,
    reader: &UserReference,
    authorize: impl FnOnce(&Principal) -> Result<()>,
) -> bool {
    let Some(user) = map.users.get(&reader.name).filter(|user| user.id == reader.id) else {
        return reader.name == CONFIG_ADMIN_NAME;
    };
    authorize(&Principal::new(&reader.name, user.settings.role, Identity::User(user.clone())))
        .is_ok()
}

/// Asks the controller, because a drop changes the dropped fork's followers without revoking their
/// descriptor leases.
async fn read_descriptor(
    directory: &LogDirectory,
    fork_id: TopicId,
) -> Result<Arc<ForkDescriptor>> {
    let request = Resolve { validated_index: u64::MAX, keys: vec![(TopicKey::Id(fork_id), false)] };
    match directory.cluster.query_catalog(request).await?.lookups.pop() {
        Some(Lookup::Fork { descriptor, .. }) => Ok(descriptor),
        _ => Err(TopicKey::Id(fork_id).create_missing_error()),
    }
}

/// Returns the name of a user who may no longer read a source of `fork`.
async fn find_revoked_reader(
    directory: &LogDirectory,
    fork: &ForkDescriptor,
) -> Result<Option<String>> {
    // The reader of a fork that was dropped below protocol version 5 needs its own permission for
    // what that fork followed.
    let mut reader_of_dropped_fork = None;
    for source in fork.followed_sources.iter().rev() {
        if source.is_revoked() {
            return Ok(Some(source.reader.name.clone()));
        }
        let reader = reader_of_dropped_fork.take().unwrap_or(&source.reader);
        let lookup = directory.revalidate(source.source_id).await;
        let map = directory.cluster.map.load_full();
        let can_read = match lookup {
            Ok(target) => {
                is_permitted(&map, reader, |user| user.authorize(Permission::Use, &target))
            }
            Err(error) if !error.is_not_found() => return Err(error),
            Err(_) if source.source_id == fork.placement.root_id => {
                is_permitted(&map, reader, |user| {
                    user.authorize_topic(Permission::Use, &fork.root_name)
                })
            }
            Err(_) => {
                let current = read_descriptor(directory, fork.id).await?;
                if current.followed_sources != fork.followed_sources {
                    return Box::pin(find_revoked_reader(directory, &current)).await;
                }
                reader_of_dropped_fork = Some(reader);
                true
            }
        };
        if !can_read {
            return Ok(Some(reader.name.clone()));
        }
    }
    Ok(None)
}

/// Whether `fork` receives the new records of its root topic.
fn follows_topic(fork: &ForkDescriptor) -> bool {
    let mut is_follower = false;
    if fork.prefixes.is_continuous() && !fork.root_name.is_empty() {
        fork.prefixes.visit_rows(|_, row| is_follower |= row.get_follower_id(fork.id).is_some());
    }
    is_follower
}

impl Principal {
    /// If the topic's first follower was created without a credential, no source names the topic. Once
    /// authentication is required, this principal's user needs the grant. Returns its name if it lacks that.
    fn find_unlisted_reader(&self, cluster: &Cluster, fork: &ForkDescriptor) -> Option<String> {
        let (name, root_id) = (self.get_owner_name(), fork.placement.root_id);
        let is_refused = fork.prefixes.is_continuous()
            && cluster.is_authentication_required()
            && fork.followed_sources.iter().all(|source| source.source_id != root_id)
            && !cluster.find_user(name).is_some_and(|user| user.can_read_topic(&fork.root_name))
            && follows_topic(fork);
        is_refused.then(|| name.into())
    }

    pub async fn authorize_followed_sources(
        &self,
        directory: &LogDirectory,
        target: &Target,
    ) -> Result<()> {
        let Target::Fork { descriptor, .. } = target else { return Ok(()) };
        if matches!(self.get_fork_scope(), ForkScope::All) {
            return Ok(());
        }
        let reader_name = (find_revoked_reader(directory, descriptor).await?)
            .or_else(|| self.find_unlisted_reader(&directory.cluster, descriptor));
        let Some(reader_name) = reader_name else { return Ok(()) };
        let message = format!(
            "the continuous fork {} follows a topic or fork that the user {reader_name} may no longer read",
            self.get_visible_name(target)
        );
        Err(RequestError::new(ResponseError::TopicAuthorizationFailed, message))
    }
}
