//! Runs threads under `SCHED_IDLE`, except while other threads leave them no CPU time.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Most of an interval.
const MAX_RUN_DELAY: Duration = Duration::from_millis(200);
/// Each return to `SCHED_IDLE` on a busy host costs up to two intervals.
const NORMAL_PRIORITY_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
struct Sample {
    is_runnable: bool,
    run_time_ns: u64,
    /// The kernel adds a wait for a core only when it ends.
    run_delay_ns: u64,
}

impl Sample {
    fn read(task: &Task) -> Option<Self> {
        let (is_runnable, times) = (task.stat().ok()?.state == 'R', task.schedstat().ok()?);
        Some(Self {
            is_runnable,
            run_time_ns: times.sum_exec_runtime,
            run_delay_ns: times.run_delay,
        })
    }

    fn is_starved_since(self, earlier: Self) -> bool {
        (earlier.is_runnable && self.is_runnable && self.run_time_ns == earlier.run_time_ns)
            || Duration::from_nanos(self.run_delay_ns - earlier.run_delay_ns) >= MAX_RUN_DELAY
    }
}

/// The `thread_id` 0 means the calling thread.
fn set_policy(thread_id: i32, policy: i32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call.
    match unsafe { libc::sched_setscheduler(thread_id, policy, &parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Threads of idle priority, which a thread of normal priority monitors.
pub(super) struct IdleThreads(Sender<i32>);

impl IdleThreads {
    pub fn start_monitor() -> io::Result<Self> {
        let (process, (sender, receiver)) =
            (Process::myself().map_err(io::Error::other)?, channel());
        let monitor = move || monitor_threads(&process, &receiver);
        std::thread::Builder::new().name("priority".into()).spawn(monitor)?;
        Ok(Self(sender))
    }

    /// Under `SCHED_IDLE` the kernel preempts a thread as soon as any other thread wakes, and treats
    /// its core as idle when it places that thread.
    pub fn add_current_thread(&self) {
        // SAFETY: the call has no precondition.
        let _ = self.0.send(unsafe { libc::gettid() });
        let _ = set_policy(0, libc::SCHED_IDLE);
    }
}

fn monitor_threads(process: &Process, thread_ids: &Receiver<i32>) {
    let mut threads = Vec::<(Task, Sample)>::new();
    let (mut normal_end_time, mut has_warned) = (None, false);
    loop {
        std::thread::sleep(SAMPLE_INTERVAL);
        let tasks = thread_ids.try_iter().filter_map(|id| process.task_from_tid(id).ok());
        threads.extend(tasks.map(|task| (task, Sample::default())));
        let mut is_starved = false;
        for (task, earlier) in &mut threads {
            if let Some(sample) = Sample::read(task) {
                is_starved |= sample.is_starved_since(std::mem::replace(earlier, sample));
            }
        }
        let policy = if is_starved {
            normal_end_time = Some(Instant::now() + NORMAL_PRIORITY_DURATION);
            libc::SCHED_OTHER
        } else if normal_end_time.take_if(|time| *time <= Instant::now()).is_some() {
            libc::SCHED_IDLE
        } else {
            continue;
        };
        // The ID of a thread that has ended can be that of another process.
        threads.retain(|(task, _)| !matches!(task.stat(), Err(procfs::ProcError::NotFound(_))));
        let set_thread_policy = |(task, _): &(Task, Sample)| set_policy(task.tid, policy);
        if let Err(error) = threads.iter().try_for_each(set_thread_policy)
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(
                %error,
                "fork threads get no CPU time, and cannot leave SCHED_IDLE without CAP_SYS_NICE or \
                 an RLIMIT_NICE of 20"
            );
        }
    }
}
