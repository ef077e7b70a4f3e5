//! `cluster move-store` freezes the prefix, and names the URL at which a copy of it continues.

use forklog_cluster::{RequestError, Result, wait_for_map_everywhere};
use forklog_core::catalog::{CatalogCommand, PrefixClaim, StoreCommand, StoreMove};

use super::Ownership;
use crate::marker::{Marker, trim_url};

impl Ownership {
    /// Until a node has made a claim at the destination, a further call can change `destination_url`,
    /// and this node's own URL cancels the move.
    pub async fn move_store(&self, incarnation: u64, destination_url: &str) -> Result<()> {
        let (cluster, own_url) = (&self.client.cluster, &self.client.url);
        let destination_url = trim_url(destination_url);
        self.commit_command(CatalogCommand::NoChange).await?;
        self.refresh_marker().await;
        let binding = self.get_binding()?;
        let last_move = binding.last_move.as_ref();
        let pending = last_move.filter(|last| last.claim == binding.claim);
        let is_repetition = last_move.is_some_and(|last| last.destination_url == destination_url);
        let is_at_destination = own_url == destination_url;
        match pending {
            _ if is_repetition && pending.is_none_or(|last| last.source_url != *own_url) => {
                return Ok(());
            }
            Some(last) if last.source_url == *own_url => {}
            _ if is_at_destination && last_move.is_none() => {
                let message = format!("the cluster already uses {own_url}; name another URL");
                return Err(RequestError::invalid_request(message));
            }
            _ => {
                let marker = self.get_marker().map_err(RequestError::timed_out)?;
                self.client.check_use(&marker).map_err(RequestError::refused)?;
                self.check_ownership(incarnation).map_err(RequestError::timed_out)?;
            }
        }
        let mut claim = binding.claim;
        if !is_repetition {
            let token = cluster.environment.generate_random_u64();
            claim = PrefixClaim { generation: claim.generation + 1, token };
            let (source_url, destination_url) = (own_url.clone(), destination_url.into());
            let command = StoreCommand::Move(StoreMove { source_url, destination_url, claim });
            self.commit_command(CatalogCommand::ObjectStore(command)).await?;
        }
        let moved_to = (!is_at_destination).then(|| destination_url.into());
        let marker = Marker { moved_to, ..self.create_marker(binding.store_id, claim) };
        self.advance_marker(&marker).await?;
        wait_for_map_everywhere(cluster, cluster.map.load().version).await;
        Ok(())
    }
}
