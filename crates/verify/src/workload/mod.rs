//! Concurrent clients that use every feature of a cluster and record a [`History`].
//!
//! The workload follows the rules of [`forklog_env`], so a seed replays exactly in the simulator.
//! It injects no faults. Errors do not stop it: only the checker evaluates the replies.

mod admin_requests;
mod administrator;
mod client;
mod connection;
mod delayed_link;
mod dispatch;
mod fetch;
mod forker;
mod generators;
mod options;
mod payload;
mod producer;
mod progress;
mod promoter;
mod readers;
mod recorder;
mod requests;
mod roles;
mod setting_requests;
mod shared;
mod transaction_requests;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use forklog_env::{Environment, Pool};
use futures::future::RemoteHandle;
pub use generators::Generator;
pub use options::WorkloadOptions;
pub use progress::{OutcomeCounts, Progress};

use self::roles::Clients;
use self::shared::{Shared, Topic};
use crate::history::{History, Outcome, Request, RequestContext, Response};

/// The cluster did not serve every client within `finish_timeout`.
pub struct LivenessError {
    /// Names each blocked client and its last failure.
    pub message: String,
    /// Still valid input for the checker, which often finds the cause.
    pub history: History,
}

impl fmt::Display for LivenessError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl fmt::Debug for LivenessError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::error::Error for LivenessError {}

/// Tells the checker when one cut link between two nodes was the only fault.
pub struct LinkCutRecorder(Arc<Shared>);

impl LinkCutRecorder {
    /// The cluster must be healthy before `cut`, and have no other fault until it completes.
    pub async fn record_cut(&self, cut: impl Future<Output = ()>) {
        let (recorder, context) = (&self.0.recorder, RequestContext::default());
        let id = recorder.invoke(&"faults".into(), -1, &"".into(), Request::CutLink, context);
        cut.await;
        recorder.complete(id, Outcome::Ok(Response::Done));
    }
}

/// Dropping it cancels its clients.
pub struct Workload {
    clients: Clients,
    task: Option<RemoteHandle<()>>,
}

impl Workload {
    /// `bootstrap_servers` has addresses separated by commas. The cluster need not be up yet.
    pub fn start(
        environment: Environment,
        bootstrap_servers: &str,
        options: WorkloadOptions,
    ) -> Self {
        let clients = Clients::new(Shared::new(environment.clone(), bootstrap_servers, options));
        let task = environment.spawn_with_handle(Pool::Background, clients.clone().run());
        Self { clients, task: Some(task) }
    }

    pub fn create_link_cut_recorder(&self) -> LinkCutRecorder {
        LinkCutRecorder(self.clients.shared.clone())
    }

    pub fn get_progress(&self) -> Progress {
        self.clients.shared.recorder.get_progress()
    }

    /// Removes the operations that have completed so far, which bounds a long run's memory. The
    /// whole history is the concatenation of these parts and the result of [`Workload::finish`].
    pub fn take_history(&self) -> History {
        self.clients.shared.recorder.take_history()
    }

    /// Call this once the faults have ended. It waits until every pending append is acknowledged,
    /// checks that appends, forks and commits succeed, and reads every live log in full.
    pub async fn finish(&mut self) -> Result<History, LivenessError> {
        self.finish_within(self.clients.shared.options.finish_timeout).await
    }

    /// Like [`Workload::finish`], with another timeout.
    pub async fn finish_within(&mut self, timeout: Duration) -> Result<History, LivenessError> {
        let shared = &self.clients.shared;
        shared.stop();
        let mut task = self.task.take();
        let result =
            tokio::time::timeout(timeout, futures::future::OptionFuture::from(task.as_mut())).await;
        let blocked_clients = self.clients.describe_running_clients();
        shared.recorder.close();
        let history = shared.recorder.take_history();
        match result {
            Ok(_) => Ok(history),
            Err(_) => {
                let message =
                    format!("clients are still blocked after {timeout:?}:{blocked_clients}");
                Err(LivenessError { message, history })
            }
        }
    }

    /// Drops all forks and topics of this workload. Call it after [`Workload::finish`].
    pub async fn clean_up(&self) -> anyhow::Result<()> {
        let shared = &self.clients.shared;
        let names: BTreeSet<Arc<str>> = {
            let registry = shared.registry.lock();
            let topics =
                registry.topics.iter().chain(registry.forks.values()).chain(&registry.lineage);
            topics.map(|topic| &topic.name).chain(&registry.uncertain_names).cloned().collect()
        };
        let mut client = self.clients.create_client("cleaner".into());
        let drop_all = async {
            for name in names {
                client.drop_topic(&Topic::new(name, 0, None)).await;
            }
        };
        let timeout = shared.options.finish_timeout;
        let result = tokio::time::timeout(timeout, drop_all).await;
        result.map_err(|_| anyhow::anyhow!("cannot drop the workload's topics within {timeout:?}"))
    }
}
