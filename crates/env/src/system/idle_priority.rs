//! Runs threads under `SCHED_IDLE`, except while other threads leave them no CPU time.
//! A process that may not leave that policy uses `SCHED_BATCH` instead, which cannot starve.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Most of an interval.
const MAX_RUN_DELAY: Duration = Duration::from_millis(200);
/// Each return to `SCHED_IDLE` on a busy host costs up to two intervals.
const NORMAL_PRIORITY_DURATION: Duration = Duration::from_secs(5);
/// From Linux 6.12, a waking thread with a shorter slice preempts a batch thread.
const BATCH_SLICE: Duration = Duration::from_millis(10);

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

/// That takes `CAP_SYS_NICE`, or an `RLIMIT_NICE` of 20.
fn can_leave_idle_policy() -> io::Result<bool> {
    let change_policy = || set_policy(0, libc::SCHED_IDLE).and(set_policy(0, libc::SCHED_OTHER));
    Ok(matches!(std::thread::Builder::new().spawn(change_policy)?.join(), Ok(Ok(()))))
}

fn set_batch_policy() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        // SAFETY: the call has no precondition.
        sched_nice: unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) },
        sched_priority: 0,
        sched_runtime: BATCH_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
}

/// Threads of idle priority, which a thread of normal priority monitors. `None` means batch priority.
pub(super) struct IdleThreads(Option<Sender<i32>>);

impl IdleThreads {
    pub fn start_monitor() -> io::Result<Self> {
        if !can_leave_idle_policy()? {
            return Ok(Self(None));
        }
        let (process, (sender, receiver)) =
            (Process::myself().map_err(io::Error::other)?, channel());
        let monitor = move || monitor_threads(&process, &receiver);
        std::thread::Builder::new().name("priority".into()).spawn(monitor)?;
        Ok(Self(Some(sender)))
    }

    /// Under `SCHED_IDLE` the kernel preempts a thread as soon as any other thread wakes, and treats
    /// its core as idle when it places that thread.
    pub fn add_current_thread(&self) {
        let Some(thread_ids) = &self.0 else { return set_batch_policy() };
        // SAFETY: the call has no precondition.
        let _ = thread_ids.send(unsafe { libc::gettid() });
        let _ = set_policy(0, libc::SCHED_IDLE);
    }
}

fn monitor_threads(process: &Process, thread_ids: &Receiver<i32>) {
    let mut threads = Vec::<(Task, Sample)>::new();
    let mut normal_end_time = None;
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
        for (task, _) in &threads {
            let _ = set_policy(task.tid, policy);
        }
    }
}
