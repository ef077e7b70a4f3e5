//! One node's process, which cannot outlive the process that started it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use anyhow::Context;
use forklog_api::NodeConfig;
use rustix::process::{self, Pid, Signal};

/// Dropping it kills the process.
pub(crate) struct NodeProcess {
    child: Child,
    log_path: PathBuf,
    /// The log's length when the process started.
    log_start_position: u64,
}

impl NodeProcess {
    /// Starts `arguments`, with the output appended to `log_path`.
    pub(crate) fn spawn(arguments: &[String], log_path: &Path) -> anyhow::Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_start_position = log.metadata()?.len();

        let mut command = Command::new(&arguments[0]);
        command.args(&arguments[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // The configuration file already has their values, where no setting overrode them.
        for name in NodeConfig::list_variable_names() {
            command.env_remove(name);
        }
        let child = spawn_bound_to_parent(command)
            .with_context(|| format!("cannot start {}", arguments[0]))?;
        Ok(Self { child, log_path: log_path.into(), log_start_position })
    }

    pub(crate) fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Does nothing after the process has exited, because its ID can have been reused.
    pub(crate) fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.poll_exit().is_none() {
            process::kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Returns the last fatal error that this process printed.
    pub(crate) fn read_fatal_error(&self) -> Option<String> {
        let mut log = File::open(&self.log_path).ok()?;
        log.seek(SeekFrom::Start(self.log_start_position)).ok()?;
        let lines = BufReader::new(log).lines().map_while(Result::ok);
        lines.filter_map(|line| line.strip_prefix("error: ").map(String::from)).last()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Starts a child that the kernel kills when this process ends, even by SIGKILL.
fn spawn_bound_to_parent(mut command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
    // The parent-death signal fires when the spawning thread ends, so one permanent thread spawns.
    static SPAWN_REQUESTS: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, reply) in receiver {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });

    let parent_pid = process::getpid();
    let bind_to_parent = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent can have ended before the previous call.
        if process::getppid() != Some(parent_pid) {
            return Err(io::ErrorKind::Other.into());
        }
        Ok(())
    };
    // SAFETY: the closure makes only async-signal-safe system calls and does not allocate.
    unsafe { command.pre_exec(bind_to_parent) };

    let (reply, result) = mpsc::channel();
    SPAWN_REQUESTS.send((command, reply)).expect("the spawning thread never ends");
    result.recv().expect("the spawning thread replies to every request")
}
