//! Two clusters on equal volumes cannot tell which is the original. So the one without the claim
//! announces that it runs, and the owner deletes no object meanwhile.

use std::io;
use std::time::Duration;

use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{CatalogCommand, PrefixClaim};
use forklog_storage::{ObjectFormat, SegmentError};
use tokio::time::Instant;

use super::Ownership;
use super::claims::get_claim_interval;
use crate::metrics::RequestKind;

const ANNOUNCEMENT_KEY: &str = "suspended/owner";
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(15);
/// An announcement lasts for this long and one claim interval.
const MIN_ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(50);
const ANNOUNCING_NODE_COUNT: u32 = 3;
/// So no single response allows a deletion.
const READ_COUNT: usize = 2;

impl Ownership {
    fn get_time_ms(&self) -> i64 {
        self.client.cluster.get_current_time_ms()
    }

    /// Runs in each pass in which this node's map does not cover `stored_claim`.
    pub(super) async fn announce_suspension(
        &self,
        stored_claim: PrefixClaim,
        due_time: &mut Instant,
    ) -> Result<()> {
        if Instant::now() < *due_time || self.get_rank() >= ANNOUNCING_NODE_COUNT {
            return Ok(());
        }
        // The map can be older than the claim.
        self.commit_command(CatalogCommand::NoChange).await?;
        if self.get_binding()?.claim.covers(stored_claim) {
            return Ok(());
        }
        *due_time = Instant::now() + ANNOUNCEMENT_INTERVAL;
        let content = ObjectFormat::Marker.encode_value(&self.get_time_ms());
        let request = self.client.store.write_object(ANNOUNCEMENT_KEY, vec![content]);
        self.client.send_request(RequestKind::Put, request).await.map_err(SegmentError::Io)?;
        Ok(())
    }

    /// Fails while a suspended copy of the cluster runs.
    pub async fn check_no_suspended_copy(&self) -> Result<()> {
        let lifetime = MIN_ANNOUNCEMENT_LIFETIME + get_claim_interval(&self.client.cluster.config);
        let is_current =
            |time_ms| self.get_time_ms().abs_diff(time_ms) < lifetime.as_millis() as u64;
        for _ in 0..READ_COUNT {
            let request = self.client.store.read_object(ANNOUNCEMENT_KEY, None);
            let content = match self.client.send_request(RequestKind::Get, request).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result.map_err(SegmentError::Io)?,
            };
            if ObjectFormat::Marker.decode_value(&content).is_ok_and(is_current) {
                return Err(RequestError::timed_out(
                    "a cluster that was restored from the same volumes runs on this prefix, and may \
                     be the original; stop it, or run `forklog cluster claim-objects` there",
                ));
            }
        }
        Ok(())
    }
}
