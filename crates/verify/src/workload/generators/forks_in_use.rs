//! Keeps a fork with a short lease in continuous use, through one kind of request.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;

use super::episode::{Episode, LogKind};
use crate::history::{Outcome, Request, RequestContext};
use crate::workload::client::{Client, is_absent};

pub const LEASE: Duration = Duration::from_secs(5);
/// Both are far below the lease, so that no failed attempt interrupts the use.
const USE_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_millis(750);
/// About a minute.
const USE_COUNT: usize = 240;
/// One use in this many is followed by a description, which is no use.
const DESCRIPTION_PERIOD: u32 = 4;

#[derive(Clone, Copy, Debug)]
enum Use {
    Append,
    Read,
    Search,
    ListOffsets,
    Commit,
    FetchOffset,
}

const USES: [Use; 8] = [
    Use::Append,
    Use::Append,
    Use::Read,
    Use::Read,
    Use::Search,
    Use::ListOffsets,
    Use::Commit,
    Use::FetchOffset,
];

pub async fn run_episodes(mut client: Client) {
    // A request to another node would renew the lease over another link.
    client.misdirects_requests = false;
    let timeout = client.timeout;
    while client.wait_for_next_step().await {
        let kind = client.choose_value(&USES);
        let mut episode =
            Episode::start(&mut client, &format!("use-{kind:?}"), LogKind::FORKS).await;
        episode.use_fork(kind).await;
        episode.client.set_timeout(timeout);
        episode.finish().await;
    }
}

impl Client {
    fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
        self.forget_connections();
    }
}

impl Episode<'_> {
    async fn use_fork(&mut self, kind: Use) -> Option<()> {
        let Request::CreateFork(mut specification) = self.generate_creation() else { return None };
        specification.lease_ms = LEASE.as_millis() as u64;
        self.require_success(&Request::CreateFork(specification)).await?;
        let (offset, record_id) = self.append_records(0).await?;
        let mut request = match kind {
            Use::Append => {
                Request::Append { partition: 0, batch: Arc::new(self.generate_first_batch().await) }
            }
            Use::Read => Request::Read { partition: 0, offset },
            Use::Search => Request::Search { record_id },
            Use::ListOffsets => Request::GetEndOffset { partition: 0 },
            Use::Commit => self.generate_commit(),
            Use::FetchOffset => self.create_offset_fetch(),
        };
        let is_admin = self.choose_context(&request).is_admin;
        let context = RequestContext { is_admin, is_continuous_use: true, ..Default::default() };
        self.client.set_timeout(REQUEST_TIMEOUT);
        // An HTTP client stays with its node, although that is no leader.
        let admin_node_id = self.client.connect_to_any_node().await.node_id;
        for _ in 0..USE_COUNT {
            tokio::time::sleep(USE_INTERVAL).await;
            let outcome = match is_admin {
                true => self.attempt_on_node(admin_node_id, &request, context).await,
                false => self.client.attempt_request(&self.log, &request, context).await,
            };
            if outcome.as_ref().is_some_and(is_absent) || self.client.shared.is_stopping() {
                break;
            }
            if outcome.is_some_and(|outcome| outcome.is_ok()) {
                request = self.generate_next_use(request);
            }
            if self.client.random.random_ratio(1, DESCRIPTION_PERIOD) {
                self.client.connect_to_any_node().await.describe_fork(&self.log).await;
            }
        }
        self.inspect_log().await
    }

    async fn attempt_on_node(
        &mut self,
        node_id: i32,
        request: &Request,
        context: RequestContext,
    ) -> Option<Outcome> {
        let node = self.client.connect_to_node(node_id).await?;
        Some(node.with_context(context).execute(&self.log, request).await)
    }

    fn generate_next_use(&mut self, request: Request) -> Request {
        match request {
            Request::Append { partition, batch } => {
                Request::Append { partition, batch: Arc::new(self.generate_successor(&batch)) }
            }
            Request::CommitOffset { .. } => self.generate_commit(),
            _ => request,
        }
    }
}
