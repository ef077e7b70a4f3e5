//! When a node reloads its TLS files: periodically, and on SIGHUP.

use std::convert::Infallible;
use std::time::Duration;

use forklog_server::TlsReloader;
use tokio::signal::unix::Signal;
use tokio::task::block_in_place;
use tokio::time::timeout;

/// Comparing contents also detects a changed symbolic link, and changes on a network file system.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Spawn it on a runtime with several threads. A read that hangs blocks no other task.
pub async fn reload_tls_files(mut reloader: TlsReloader, mut hangups: Signal) -> Infallible {
    loop {
        if timeout(POLL_INTERVAL, hangups.recv()).await.is_ok() {
            tracing::info!("received SIGHUP");
            block_in_place(|| reloader.reload_files());
        } else {
            block_in_place(|| reloader.poll_files());
        }
    }
}
