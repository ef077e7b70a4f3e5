//! Wakes the readers of continuous forks when a log that they follow changes.
//!
//! However many wait on a log, an append to it raises one flag and sends one message. A task on the
//! fork threads then notifies each reader. See `journal/decisions/continuous-forks.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use forklog_core::LogId;
use forklog_core::shard::LogSource;
use forklog_env::{Environment, IndexMap, Pool};
use smallvec::SmallVec;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::watcher_sweep::SweepCursor;
use crate::watchers::Watcher;

/// The notifier sleeps this long after each round, so most appends need not wake its thread.
const NOTIFICATION_INTERVAL: Duration = Duration::from_millis(2);

/// Each with the log of its own fork.
type WatcherList = Vec<(LogId, Watcher)>;

#[derive(Clone)]
pub struct WatchNotifier(mpsc::UnboundedSender<WatcherList>);

impl WatchNotifier {
    pub fn spawn(environment: &Environment) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<WatcherList>();
        environment.spawn(Pool::Fork, async move {
            let mut lists = Vec::new();
            while receiver.recv_many(&mut lists, usize::MAX).await > 0 {
                for (log_id, watcher) in lists.drain(..).flatten() {
                    watcher.notify(log_id, None, &[]);
                }
                sleep(NOTIFICATION_INTERVAL).await;
            }
        });
        Self(sender)
    }
}

/// Tells a session of a change at once, while the notifier's notification may still be on its way.
pub struct ChangeFlags(SmallVec<[Arc<AtomicBool>; 2]>);

impl ChangeFlags {
    /// It is true before an append to any of the logs is acknowledged.
    pub fn is_raised(&self) -> bool {
        self.0.iter().any(|flag| flag.load(Ordering::Acquire))
    }
}

/// Those who wait for the next change of one log.
struct WatcherGroup {
    has_changed: Arc<AtomicBool>,
    watchers: WatcherList,
    notifier: WatchNotifier,
}

impl WatcherGroup {
    fn send_to_notifier(self) {
        self.has_changed.store(true, Ordering::Release);
        let _ = self.notifier.0.send(self.watchers);
    }

    pub fn remove_cancelled(&mut self) {
        self.watchers.retain(|(_, watcher)| !watcher.is_cancelled());
    }
}

#[derive(Default)]
pub struct ContinuousWatchers {
    logs: IndexMap<LogId, WatcherGroup>,
    sweep_cursor: SweepCursor,
}

impl ContinuousWatchers {
    /// Notifies `watcher` of the next change of the continuous fork `source` or of a log that it
    /// follows.
    pub fn add(
        &mut self,
        source: &LogSource,
        watcher: Watcher,
        notifier: &WatchNotifier,
    ) -> ChangeFlags {
        let add_to_group = |log_id| {
            let group = self.logs.entry(log_id).or_insert_with(|| WatcherGroup {
                has_changed: Arc::default(),
                watchers: Vec::new(),
                notifier: notifier.clone(),
            });
            // A change of one log leaves cancelled watchers in the groups of the others.
            if group.watchers.len() == group.watchers.capacity() {
                group.remove_cancelled();
                group.watchers.reserve(group.watchers.len());
            }
            group.watchers.push((source.log_id, watcher.clone()));
            group.has_changed.clone()
        };
        ChangeFlags(source.list_growing_logs().into_iter().map(add_to_group).collect())
    }

    pub fn is_watched(&self, log_id: LogId) -> bool {
        let watchers = self.logs.get(&log_id).map_or(&[][..], |group| &group.watchers);
        watchers.iter().rev().any(|(_, watcher)| !watcher.is_cancelled())
    }

    pub fn notify(&mut self, log_id: LogId) {
        if !self.logs.is_empty()
            && let Some(group) = self.logs.swap_remove(&log_id)
        {
            group.send_to_notifier();
        }
    }

    /// Does bounded work. Call it until it returns false.
    #[must_use]
    pub fn sweep_page(&mut self) -> bool {
        let is_cancelled = |(_, watcher): &(LogId, Watcher)| watcher.is_cancelled();
        self.sweep_cursor.sweep_page(&mut self.logs, |group| &mut group.watchers, is_cancelled)
    }

    pub fn remove_all(&mut self) {
        self.logs.drain(..).for_each(|(_, group)| group.send_to_notifier());
    }
}
