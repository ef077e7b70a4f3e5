//! Zero-fills the spare files that still hold released records after [`super::Wal::start_erasure`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_env::{Environment, File};
use tokio::time::{Instant, sleep, timeout_at};

use super::allocator::{ZERO_FILL_PAUSE, iter_zero_writes};
use super::manifest::FileEntry;
use super::{Shared, State};
use crate::files::is_disk_full;

const RETRY_DELAY: Duration = Duration::from_secs(5);

impl State {
    fn find_spare_file(&mut self, entry: FileEntry) -> Option<&mut super::OpenFile> {
        self.spare_files.iter_mut().find(|file| file.entry.generation == entry.generation)
    }
}

/// Returns early if the log is closed, since its files are locked until all tasks have ended.
async fn sleep_unless_closed(shared: &Shared, duration: Duration) {
    let deadline = Instant::now() + duration;
    while !shared.state.lock().is_closed
        && timeout_at(deadline, shared.eraser_event.notified()).await.is_ok()
    {}
}

pub(super) async fn erase_spare_files(environment: Environment, shared: Arc<Shared>) {
    loop {
        let (new_end_generation, spare) = {
            let state = shared.state.lock();
            if state.is_closed {
                return;
            }
            let spare = state.spare_files.iter().find(|file| state.has_overdue_content(file));
            (
                Some(state.erasure_end_generation)
                    .filter(|&end| end > state.overdue_end_generation),
                spare.map(|spare| (spare.entry, spare.file.clone(), spare.path.clone())),
            )
        };
        if let Some((entry, file, path)) = spare {
            if let Err(error) = erase_file(&shared, entry, file).await {
                if !is_disk_full(&error) && error.kind() != io::ErrorKind::Interrupted {
                    let reason = format!("write or sync of {} failed: {error}", path.display());
                    return environment.stop_node(&reason).await;
                }
                tracing::warn!(%error, "cannot zero-fill a recycled WAL file; retrying");
                sleep_unless_closed(&shared, RETRY_DELAY).await;
            }
        } else if let Some(end_generation) = new_end_generation {
            let reuse_timeout = shared.state.lock().reuse_timeout;
            sleep_unless_closed(&shared, reuse_timeout).await;
            shared.state.lock().overdue_end_generation = end_generation;
            shared.writer_event.notify_one();
        } else {
            shared.eraser_event.notified().await;
        }
    }
}

/// The writer can take the file between two writes, and then overwrites the remainder itself.
async fn erase_file(shared: &Shared, entry: FileEntry, file: Arc<dyn File>) -> io::Result<()> {
    for (position, zeros) in iter_zero_writes(entry.length) {
        {
            let mut state = shared.state.lock();
            if state.is_closed || state.find_spare_file(entry).is_none() {
                return Ok(());
            }
            state.locked_generation = Some(entry.generation);
        }
        // A later sync would share the handle with the writer, and could consume its error.
        let result = file.write_durably(position, zeros).await;
        shared.state.lock().locked_generation = None;
        shared.writer_event.notify_one();
        result?;
        sleep(ZERO_FILL_PAUSE).await;
    }
    if let Some(spare) = shared.state.lock().find_spare_file(entry) {
        spare.previous_generation = None;
    }
    Ok(())
}
