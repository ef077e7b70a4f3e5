//! Child processes that generate the load. Production and agents never share a process, so they
//! share no lock, allocator or file descriptor limit.
//!
//! The two sides exchange one JSON line at a time: the [`Assignment`], readiness, the start time
//! and the [`Measurements`].

use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::oneshot;

use crate::agents::AgentLoad;
use crate::credentials::RunCredentials;
use crate::measurements::{Measurements, Recorder};
use crate::plan::{Plan, Share};
use crate::production::ProductionLoad;
use crate::timeline::{RunClock, Timeline};

const MAX_THREAD_COUNT: usize = 8;
const SPARE_BLOCKING_THREAD_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Production,
    Agents,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub plan: Plan,
    pub role: Role,
    pub share: Share,
    pub credentials: Option<RunCredentials>,
}

/// The parent's side. Dropping it kills the process.
pub struct WorkerProcess {
    pub role: Role,
    pub pid: u32,
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl WorkerProcess {
    /// Returns once the worker is ready.
    pub async fn start(assignment: Assignment) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "worker"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn().context("cannot start a worker")?;
        let mut worker = Self {
            role: assignment.role,
            pid: child.id().expect("the child was not awaited"),
            input: child.stdin.take().expect("the input is piped"),
            output: BufReader::new(child.stdout.take().expect("the output is piped")),
            child,
        };
        worker.send_message(&assignment).await?;
        worker.receive_message::<()>().await?;
        Ok(worker)
    }

    pub async fn run(&mut self, start_unix_ms: i64) -> anyhow::Result<Measurements> {
        self.send_message(&start_unix_ms).await?;
        self.receive_message().await
    }

    async fn send_message(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        self.input.write_all(line.as_bytes()).await.context("cannot write to a worker")
    }

    async fn receive_message<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        let mut line = String::new();
        if self.output.read_line(&mut line).await? == 0 {
            bail!("a worker with the role {:?} ended ({})", self.role, self.child.wait().await?);
        }
        Ok(serde_json::from_str(&line)?)
    }
}

/// The child's side.
pub fn run_worker() -> anyhow::Result<()> {
    let Assignment { plan, role, share, credentials } = read_message()?;
    credentials.map_or(Ok(()), RunCredentials::install_credentials)?;
    let (start_sender, start_receiver) = oneshot::channel();
    std::thread::spawn(move || {
        if let Ok(start_unix_ms) = read_message() {
            let _ = start_sender.send(start_unix_ms);
            let _ = read_message::<()>();
        }
        // The input is closed, so the parent has ended.
        std::process::exit(1);
    });
    let wait_for_start = async || {
        println!("null");
        start_receiver.await.map(RunClock::new)
    };

    if role == Role::Agents {
        set_idle_priority()?;
    }
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    // Each producer can have a thread for the whole run.
    builder.max_blocking_threads(plan.workload.producers as usize + SPARE_BLOCKING_THREAD_COUNT);
    let runtime = builder.worker_threads(thread_count).enable_all().build()?;
    let recorder = Arc::new(Recorder::new(Timeline::new(&plan.workload)));
    runtime.block_on(async {
        match role {
            Role::Production => {
                let load = ProductionLoad::prepare(plan, share, recorder.clone()).await?;
                load.run(wait_for_start().await?).await
            }
            Role::Agents => {
                let load = AgentLoad::prepare(plan, share, recorder.clone()).await?;
                load.run(wait_for_start().await?).await
            }
        }
    })?;
    println!("{}", serde_json::to_string(&recorder.collect_measurements())?);
    Ok(())
}

fn read_message<T: DeserializeOwned>() -> anyhow::Result<T> {
    let line = std::io::stdin().lines().next().context("the input is closed")??;
    Ok(serde_json::from_str(&line)?)
}

/// Threads that start later inherit the policy. Real agents run on other machines; under
/// `SCHED_IDLE` these take no CPU time from the servers or from the production clients.
fn set_idle_priority() -> anyhow::Result<()> {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call, and process ID 0 means the calling thread.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &parameters) } != 0 {
        return Err(std::io::Error::last_os_error()).context("cannot select SCHED_IDLE");
    }
    Ok(())
}
