//! A continuous fork receives new records, so it is readable only while their sources are.

use forklog_api::CONFIG_ADMIN_NAME;
use forklog_cluster::{Identity, RequestError, Result};
use forklog_core::catalog::{ClusterMap, ForkScope, UserReference};
use forklog_core::fork::FollowedSource;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{LogDirectory, Target};

use crate::authorization::Permission;
use crate::principal::Principal;

fn can_read(map: &ClusterMap, reader: &UserReference, source: &Target) -> bool {
    let Some(user) = map.users.get(&reader.name).filter(|user| user.id == reader.id) else {
        return reader.name == CONFIG_ADMIN_NAME;
    };
    let principal = Principal::new(&reader.name, user.settings.role, Identity::User(user.clone()));
    principal.authorize(Permission::Use, source).is_ok()
}

impl Principal {
    pub async fn authorize_followed_sources(
        &self,
        directory: &LogDirectory,
        target: &Target,
    ) -> Result<()> {
        let Target::Fork { descriptor, .. } = target else { return Ok(()) };
        if descriptor.followed_sources.is_empty() || matches!(self.get_fork_scope(), ForkScope::All)
        {
            return Ok(());
        }
        // The reader of a dropped fork needs its own permission for what that fork followed.
        let mut reader_of_dropped_fork = None;
        for FollowedSource { source_id, reader } in descriptor.followed_sources.iter().rev() {
            let reader = reader_of_dropped_fork.take().unwrap_or(reader);
            match directory.revalidate(*source_id).await {
                Err(error) if error.is_not_found() => reader_of_dropped_fork = Some(reader),
                Err(error) => return Err(error),
                Ok(source) if can_read(&directory.cluster.map.load(), reader, &source) => {}
                Ok(_) => {
                    let message = format!(
                        "the continuous fork {} follows a topic or fork that the user {} may no longer read",
                        self.get_visible_name(target),
                        reader.name
                    );
                    return Err(RequestError::new(
                        ResponseError::TopicAuthorizationFailed,
                        message,
                    ));
                }
            }
        }
        Ok(())
    }
}
