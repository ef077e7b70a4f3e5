//! Notices a node that is paused, cut off or has lost power. Its connections stay open, so without this
//! each request would wait for its timeout, long after the cluster has elected other leaders.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_env::Pool;
use forklog_kafka::protocol::messages::MetadataRequest;
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::metadata::get_node_addresses;
use super::{Client, Inner};
use crate::connection::Transport;
use crate::{ClientError, Connection, Result};

const UNLISTED_REASON: &str = "the node is silent, and the cluster no longer lists it";
/// The first answer counts. With a third of the nodes lost, all are silent in 4% of the checks.
const QUERIED_NODE_COUNT: usize = 3;
/// A node that has returned is used again after this time at the latest.
const UNLISTED_EXPIRY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LivenessMonitor {
    /// The open connections. A task watches them while there are any.
    transports: Mutex<Vec<Weak<Transport>>>,
    /// Known addresses that the last check did not find, and its time.
    unlisted: Mutex<Option<(BTreeSet<String>, Instant)>>,
    /// When the last check started. Locked during a check.
    check_time: tokio::sync::Mutex<Option<Instant>>,
}

impl LivenessMonitor {
    pub fn is_unlisted(&self, address: &str) -> bool {
        self.unlisted.lock().as_ref().is_some_and(|(addresses, time)| {
            time.elapsed() < UNLISTED_EXPIRY && addresses.contains(address)
        })
    }
}

impl Client {
    /// Whether a part of a Fetch response has arrived. It needs `liveness_check_interval`.
    pub fn is_receiving_records(&self) -> bool {
        let transports = self.0.liveness.transports.lock();
        transports.iter().filter_map(Weak::upgrade).any(|item| item.is_receiving_records())
    }

    /// Awaits `open` unless the node turns out to be unlisted, and then watches the connection.
    pub(super) async fn monitor_connection(
        &self,
        address: &str,
        interval: Duration,
        open: impl Future<Output = Result<Connection>>,
    ) -> Result<Connection> {
        let wait_until_unlisted = async {
            loop {
                sleep(interval).await;
                Box::pin(self.check_listed_nodes(&[address], interval)).await;
                if self.0.liveness.is_unlisted(address) {
                    return UNLISTED_REASON.into();
                }
            }
        };
        let connection = tokio::select! {
            biased;
            result = open => result?,
            reason = wait_until_unlisted => {
                return Err(ClientError::Unreachable { address: address.into(), reason });
            }
        };
        let mut transports = self.0.liveness.transports.lock();
        if transports.is_empty() {
            let task = watch_connections(Arc::downgrade(&self.0), interval);
            self.0.environment.spawn(Pool::Production, task);
        }
        transports.push(Arc::downgrade(connection.get_transport()));
        Ok(connection)
    }

    /// Asks nodes other than `suspects` for the list of nodes, at most twice in each `interval`.
    async fn check_listed_nodes(&self, suspects: &[&str], interval: Duration) {
        let Inner { environment, config, nodes, liveness, .. } = &*self.0;
        let mut check_time = liveness.check_time.lock().await;
        if check_time.is_some_and(|time| time.elapsed() < interval / 2) {
            return;
        }
        *check_time = Some(Instant::now());
        let mut addresses: BTreeSet<_> = nodes.lock().values().cloned().collect();
        let mut candidates: Vec<_> =
            addresses.iter().filter(|address| !suspects.contains(&address.as_str())).collect();
        if candidates.is_empty() {
            return;
        }
        candidates.sort_by_cached_key(|_| environment.generate_random_u64());
        let request = &MetadataRequest::default().with_topics(Some(Vec::new()));
        let known_count = addresses.len();
        let queries = candidates.into_iter().take(QUERIED_NODE_COUNT).map(|address| {
            Box::pin(async move {
                let connection = Connection::open(environment, address, config.clone()).await;
                let response = connection.map_err(drop)?.send(request).await.map_err(drop)?;
                // A node that lists a minority is itself cut off.
                (2 * response.brokers.len() >= known_count).then_some(response).ok_or(())
            })
        });
        let answer = timeout(interval, select_ok(queries)).await;
        if let Ok(Ok(response)) = answer.map(|result| result.map(|(response, _)| response)) {
            for (_, address) in get_node_addresses(&response) {
                addresses.remove(&address);
            }
            *liveness.unlisted.lock() = Some((addresses, Instant::now()));
        }
    }
}

async fn watch_connections(inner: Weak<Inner>, interval: Duration) {
    loop {
        sleep(interval / 2).await;
        let Some(client) = inner.upgrade().map(Client) else { return };
        // A request's timeout is `request_timeout` plus the time for which the node may hold it.
        let late_deadline =
            Instant::now() + client.0.config.request_timeout.saturating_sub(interval);
        let is_late = |transport: &Arc<Transport>| {
            transport.get_next_deadline().is_some_and(|deadline| deadline <= late_deadline)
        };
        let late_transports: Vec<_> = {
            let mut transports = client.0.liveness.transports.lock();
            transports.retain(|transport| transport.strong_count() > 0);
            if transports.is_empty() {
                return;
            }
            transports.iter().filter_map(Weak::upgrade).filter(is_late).collect()
        };
        if late_transports.is_empty() {
            continue;
        }
        let suspects: Vec<_> = late_transports.iter().map(|late| late.get_address()).collect();
        client.check_listed_nodes(&suspects, interval).await;
        for transport in late_transports.iter().filter(|transport| is_late(transport)) {
            if client.0.liveness.is_unlisted(transport.get_address()) {
                transport.close(UNLISTED_REASON);
            } else {
                transport.send_probe();
            }
        }
    }
}
