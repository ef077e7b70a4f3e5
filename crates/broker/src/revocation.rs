//! Ends a connection as soon as its principal must no longer be served.

use std::io;

use crate::client::Client;

impl Client {
    /// Call it before each request, and before a response that has waited for records. The task that
    /// closes a changed user's connections runs only four times a second.
    pub async fn check_principal(&self) -> io::Result<()> {
        let cluster = &self.access.cluster;
        // Without the lease, each partition gets a retriable error.
        let _ = cluster.wait_for_map_lease().await;
        let result = self.principal.check_unchanged(cluster);
        result.map_err(|error| io::Error::new(io::ErrorKind::ConnectionAborted, error.message))
    }
}
