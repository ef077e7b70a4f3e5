//! A continuous fork receives new records, so it is readable only while their sources are.

use std::sync::Arc;

use forklog_api::CONFIG_ADMIN_NAME;
use forklog_cluster::protocol::{Lookup, Resolve, TopicKey};
use forklog_cluster::{Identity, RequestError, Result};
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

/// Whether `fork` receives the new records of its root topic, through ancestors that still exist.
async fn follows_topic(directory: &LogDirectory, mut fork: Arc<ForkDescriptor>) -> Result<bool> {
    while fork.prefixes.is_continuous() && !fork.root_name.is_empty() {
        if fork.parent_id == fork.placement.root_id {
            return Ok(true);
        }
        match directory.revalidate(fork.parent_id).await {
            Ok(Target::Fork { descriptor, .. }) => fork = descriptor,
            Err(error) if !error.is_not_found() => return Err(error),
            _ => break,
        }
    }
    Ok(false)
}

impl Principal {
    /// A fork that was created without a credential lists no source. Once authentication is required, this
    /// principal's user needs the grant for the topic. Returns its name if it lacks that.
    async fn find_unlisted_reader(
        &self,
        directory: &LogDirectory,
        fork: &Arc<ForkDescriptor>,
    ) -> Result<Option<String>> {
        let (cluster, name) = (&directory.cluster, self.get_owner_name());
        let is_refused = fork.prefixes.is_continuous()
            && cluster.is_authentication_required()
            && !cluster.find_user(name).is_some_and(|user| user.can_read_topic(&fork.root_name))
            && Box::pin(follows_topic(directory, fork.clone())).await?;
        Ok(is_refused.then(|| name.into()))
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
        let reader_name = match descriptor.followed_sources.is_empty() {
            true => self.find_unlisted_reader(directory, descriptor).await?,
            false => find_revoked_reader(directory, descriptor).await?,
        };
        let Some(reader_name) = reader_name else { return Ok(()) };
        let message = format!(
            "the continuous fork {} follows a topic or fork that the user {reader_name} may no longer read",
            self.get_visible_name(target)
        );
        Err(RequestError::new(ResponseError::TopicAuthorizationFailed, message))
    }
}
