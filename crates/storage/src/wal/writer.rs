//! Group commit: all queued records in one direct, durable write.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use forklog_env::{Environment, allocate_aligned};
use futures::future::OptionFuture;
use tokio::time::{Instant, sleep_until};

use super::fragment::{PendingRecord, TRAILER_LENGTH, encode_trailer};
use super::{
    DISK_FULL_RETRY_DELAY, FIRST_COMMIT_POSITION, OpenFile, QueuedRecord, RecordParts, SealedFile,
    Shared,
};
use crate::SyncMonitor;
use crate::commit::{CommitEncoder, CommitTag, PAYLOAD_PER_PAGE};
use crate::files::is_disk_full;
use crate::format::PAGE_SIZE;

/// Bounds the commit buffer, and the wait of the first record in a backlog.
const MAX_COMMIT_LENGTH: u64 = 4 << 20;
/// An erasure fills the active file with this many padded commits, at most one in each interval.
const PADDED_COMMITS_PER_FILE: u64 = 512;
const PADDING_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct ActiveFile {
    pub file: OpenFile,
    pub position: u64,
    /// See [`SealedFile::end_sequence`].
    pub end_sequence: u64,
}

impl ActiveFile {
    pub fn seal(self) -> SealedFile {
        let Self { file, position, end_sequence } = self;
        SealedFile { generation: file.entry.generation, length: position, end_sequence }
    }

    fn get_free_length(&self) -> u64 {
        self.file.entry.length - self.position
    }
}

pub(super) struct Writer {
    environment: Environment,
    shared: Arc<Shared>,
    sync_monitor: Arc<SyncMonitor>,
    active_file: Option<ActiveFile>,
    records: VecDeque<PendingRecord>,
    /// They follow `records`, and the first one waits for its parts.
    waiting_records: VecDeque<QueuedRecord>,
    /// The previous commit's buffer. Reusing it avoids page faults.
    buffer: BytesMut,
    nonce: u32,
    /// While an erasure needs the active file to be full: when the next commit is padded.
    padding_time: Option<Instant>,
}

impl Writer {
    pub fn new(
        environment: Environment,
        shared: Arc<Shared>,
        sync_monitor: Option<Arc<SyncMonitor>>,
        active_file: Option<ActiveFile>,
    ) -> Self {
        Self {
            nonce: environment.generate_random_u64() as u32,
            environment,
            shared,
            sync_monitor: sync_monitor.unwrap_or_default(),
            active_file,
            records: VecDeque::new(),
            waiting_records: VecDeque::new(),
            buffer: BytesMut::new(),
            padding_time: None,
        }
    }

    pub async fn run(mut self) {
        while let Some(mut active_file) = self.wait_for_work().await {
            let (commit, completed_sequence) = self.encode_commit(&mut active_file);
            if !self.write_commit(&active_file, &commit).await {
                return;
            }
            active_file.position += commit.len() as u64;
            {
                let mut state = self.shared.state.lock();
                state.durable_sequence = completed_sequence.unwrap_or(state.durable_sequence);
                state.active_file_position = active_file.position;
            }
            self.shared.sync_event.notify_one();
            self.active_file = Some(active_file);
            self.buffer = commit.try_into_mut().unwrap_or_default();
        }
    }

    /// Returns a file with free space once there are records or padding to write, or `None` after
    /// closing.
    async fn wait_for_work(&mut self) -> Option<ActiveFile> {
        loop {
            {
                let mut state = self.shared.state.lock();
                if state.is_closed {
                    return None;
                }
                self.waiting_records.extend(state.queued_records.drain(..));
                if self.active_file.as_ref().is_none_or(|file| file.get_free_length() == 0) {
                    // A full file is sealed without waiting for a spare: when the disk is full,
                    // recycling it may be the only way to get one.
                    if let Some(file) = self.active_file.take() {
                        state.sealed_files.push_back(file.seal());
                        state.active_file_position = 0;
                        self.shared.release_sealed_files(&mut state);
                    }
                    let locked_generation = state.locked_generation;
                    let is_unlocked =
                        |file: &mut OpenFile| Some(file.entry.generation) != locked_generation;
                    if let Some(file) = state.spare_files.pop_front_if(is_unlocked) {
                        state.last_generation = file.entry.generation;
                        let end_sequence = state.durable_sequence + 1;
                        self.active_file = Some(ActiveFile {
                            file,
                            position: FIRST_COMMIT_POSITION,
                            end_sequence,
                        });
                        self.shared.allocator_event.notify_one();
                    }
                }
                let needs_padding =
                    self.active_file.as_ref().is_some_and(|ActiveFile { file, .. }| {
                        file.entry.generation < state.erasure_end_generation
                            || state.has_overdue_content(file)
                    });
                self.padding_time =
                    needs_padding.then(|| self.padding_time.unwrap_or_else(Instant::now));
            }
            // Padding prefers a commit of records, which would otherwise wait for its sync.
            let padding_deadline = self.padding_time.map(|time| time + PADDING_INTERVAL / 5);
            let mut padding_timeout = pin!(OptionFuture::from(padding_deadline.map(sleep_until)));
            let shared = self.shared.clone();
            let mut writer_event = pin!(shared.writer_event.notified());
            let has_work = poll_fn(|context| {
                self.admit_ready_records(context);
                if !self.records.is_empty() && self.active_file.is_some()
                    || padding_deadline.is_some()
                        && padding_timeout.as_mut().poll(context).is_ready()
                {
                    return Poll::Ready(true);
                }
                writer_event.as_mut().poll(context).map(|()| false)
            });
            if has_work.await {
                return self.active_file.take();
            }
        }
    }

    fn admit_ready_records(&mut self, context: &mut Context<'_>) {
        while let Some(QueuedRecord { sequence, parts }) = self.waiting_records.front_mut() {
            let parts = match parts {
                RecordParts::Ready(parts) => Poll::Ready(std::mem::take(parts)),
                RecordParts::Deferred(parts) => parts.as_mut().poll(context),
            };
            let Poll::Ready(parts) = parts else { return };
            self.records.push_back(PendingRecord::new(*sequence, parts));
            self.waiting_records.pop_front();
        }
    }

    /// Returns the commit and the last sequence that it completes.
    fn encode_commit(&mut self, active_file: &mut ActiveFile) -> (Bytes, Option<u64>) {
        let page_limit = active_file.get_free_length().min(MAX_COMMIT_LENGTH) as usize / PAGE_SIZE;
        let queued_length: usize = self.records.iter().map(PendingRecord::get_encoded_length).sum();
        let mut min_page_count = 0;
        if let Some(time) = self.padding_time.as_mut().filter(|time| **time <= Instant::now()) {
            *time = Instant::now() + PADDING_INTERVAL;
            let length = active_file.file.entry.length.div_ceil(PADDED_COMMITS_PER_FILE);
            min_page_count = (length as usize).div_ceil(PAGE_SIZE);
        }
        let payload_length = (queued_length + TRAILER_LENGTH)
            .max(min_page_count * PAYLOAD_PER_PAGE)
            .min(page_limit * PAYLOAD_PER_PAGE);
        let mut capacity = payload_length - TRAILER_LENGTH;
        let generation = active_file.file.entry.get_sector_generation();
        let tag = CommitTag::new(generation, self.nonce, active_file.position, payload_length);

        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.clear();
        if buffer.capacity() < tag.get_length() {
            buffer = allocate_aligned(tag.get_length().next_power_of_two());
        }
        let mut encoder = CommitEncoder::new(tag, buffer);
        let mut completed_sequence = None;
        while let Some(record) = self.records.front_mut()
            && let Some(is_complete) = record.encode_fragment(&mut encoder, &mut capacity)
        {
            active_file.end_sequence = record.sequence + 1;
            if is_complete {
                completed_sequence = Some(record.sequence);
                self.records.pop_front();
            }
        }
        encode_trailer(&mut encoder, self.environment.get_wall_time_ms());
        (encoder.finish(), completed_sequence)
    }

    /// Returns `false` if the WAL was closed while the disk was full.
    async fn write_commit(&mut self, active_file: &ActiveFile, commit: &Bytes) -> bool {
        let OpenFile { file, path, .. } = &active_file.file;
        self.sync_monitor.record_sync_start();
        // An overwrite can need space on a copy-on-write file system.
        while let Err(error) = file.write_durably(active_file.position, commit.clone()).await {
            if error.kind() == std::io::ErrorKind::Interrupted {
                continue;
            }
            if !is_disk_full(&error) {
                let reason = format!("write or sync of {} failed: {error}", path.display());
                return self.environment.stop_node(&reason).await;
            }
            tokio::time::sleep(DISK_FULL_RETRY_DELAY).await;
            if self.shared.state.lock().is_closed {
                return false;
            }
        }
        self.sync_monitor.record_sync_end();
        true
    }
}
