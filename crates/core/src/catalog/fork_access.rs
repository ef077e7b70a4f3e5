//! Decides whether a new fork's owner may still read the records that the fork would inherit. Owning
//! the parent does not show that, since a fork outlives the grant or share that it was created under.

use std::collections::BTreeSet;

use forklog_api::{CONFIG_ADMIN_NAME, Role, matches_any_pattern};

use super::{Catalog, CatalogError, NewFork, User};
use crate::Feature;
use crate::fork::ForkDescriptor;

impl User {
    pub fn can_read_topic(&self, name: &str) -> bool {
        self.settings.role == Role::Admin
            || !name.is_empty() && matches_any_pattern(&self.settings.grants.read, name)
    }
}

impl Catalog {
    fn find_owning_user(&self, fork: &ForkDescriptor) -> Option<&User> {
        let user = self.map.users.get(&fork.owner)?;
        user.get_reference().is_owner(&fork.owner, fork.id).then_some(user)
    }

    /// The owner needs the read grant for `root_name`, or a share of an ancestor whose owner meets
    /// the same condition. `root_name` is empty below a branch's private topic.
    pub(super) fn check_source_access(
        &self,
        fork: &NewFork,
        root_name: &str,
    ) -> Result<(), CatalogError> {
        let is_checked = self.map.supports(Feature::ForkTrees)
            && !fork.is_created_by_admin
            && fork.owner != CONFIG_ADMIN_NAME;
        let Some(owner_id) = fork.owner_id.filter(|_| is_checked) else { return Ok(()) };
        let owner = self.map.users.get(&fork.owner).filter(|user| user.id == owner_id);
        if owner.ok_or(CatalogError::SourceNotReadable)?.can_read_topic(root_name) {
            return Ok(());
        }
        // The owner, and the users whose access would extend to it through shares.
        let mut reader_ids = BTreeSet::from([owner_id]);
        let mut is_oldest_owned = false;
        for ancestor in self.iter_lineage(fork.parent_id).map(|entry| &*entry.descriptor) {
            let user = self.find_owning_user(ancestor);
            if ancestor.shared_with.iter().any(|sharee| reader_ids.contains(&sharee.id)) {
                let is_admin = ancestor.is_created_by_admin || ancestor.owner == CONFIG_ADMIN_NAME;
                if user.map_or(is_admin, |user| user.can_read_topic(root_name)) {
                    return Ok(());
                }
                reader_ids.extend(user.map(|user| user.id));
            }
            is_oldest_owned = user.is_some_and(|user| reader_ids.contains(&user.id));
        }
        let is_own_topic = root_name.is_empty() && is_oldest_owned;
        if is_own_topic { Ok(()) } else { Err(CatalogError::SourceNotReadable) }
    }
}
