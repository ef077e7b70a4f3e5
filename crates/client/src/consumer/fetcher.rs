//! The fetch loop for one leader.

use std::sync::Arc;

use forklog_env::{HashMap, Pool};
use forklog_kafka::LogEpoch;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::fetch_response::PartitionData;
use futures::future::RemoteHandle;
use tokio::sync::mpsc;

use super::session::FetchSession;
use super::{ConsumerConfig, Cursor, Progress, StartOffset};
use crate::{
    Client, ClientError, Connection, FetchedRecords, OffsetQuery, Result, TopicPartition,
    check_error_code,
};

pub(super) struct Fetcher {
    client: Client,
    config: ConsumerConfig,
    node_id: i32,
    progress: Arc<Progress>,
    /// Returns a cursor to the dispatcher after a retriable error.
    failures: mpsc::UnboundedSender<Cursor>,
    connection: Option<Connection>,
    session: FetchSession,
    /// The cursors in `session`, with their offsets.
    cursors: HashMap<TopicPartition, (Cursor, i64)>,
}

impl Fetcher {
    /// Returns the channel on which the fetcher accepts cursors, and its task.
    pub fn start(
        client: &Client,
        config: &ConsumerConfig,
        node_id: i32,
        progress: Arc<Progress>,
        failures: mpsc::UnboundedSender<Cursor>,
    ) -> (mpsc::UnboundedSender<Vec<Cursor>>, RemoteHandle<()>) {
        let fetcher = Self {
            client: client.clone(),
            config: config.clone(),
            node_id,
            progress,
            failures,
            connection: None,
            session: FetchSession::default(),
            cursors: HashMap::default(),
        };
        let (sender, inbox) = mpsc::unbounded_channel();
        (sender, client.get_environment().spawn_with_handle(Pool::Production, fetcher.run(inbox)))
    }

    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Vec<Cursor>>) {
        let progress = self.progress.clone();
        loop {
            if self.cursors.is_empty() {
                self.connection = None;
            }
            tokio::select! {
                biased;
                cursors = inbox.recv() => match cursors {
                    Some(cursors) => self.accept_cursors(cursors).await,
                    None => return,
                },
                () = progress.wait_for_buffer_space(), if !self.cursors.is_empty() => {
                    if let Err(error) = self.fetch_records().await {
                        self.session = FetchSession::default();
                        for (cursor, _) in std::mem::take(&mut self.cursors).into_values() {
                            self.release_cursor(cursor, error.clone());
                        }
                    }
                }
            }
        }
    }

    async fn get_connection(&mut self) -> Result<Connection> {
        if let Some(connection) = self.connection.clone().filter(|entry| !entry.is_closed()) {
            return Ok(connection);
        }
        // A session can belong to its connection.
        self.session.reset();
        Ok(self.connection.insert(self.client.open_connection(self.node_id).await?).clone())
    }

    /// Resolves the cursors' start offsets on this fetcher's connection, which avoids a second
    /// connection to each leader.
    async fn accept_cursors(&mut self, mut cursors: Vec<Cursor>) {
        // A record that arrives during a search by time must not be skipped, so the end comes first.
        let mut ends = HashMap::default();
        loop {
            let (mut unresolved, mut queries) = (Vec::new(), Vec::new());
            for cursor in cursors.drain(..) {
                let query = match cursor.position {
                    StartOffset::Earliest => OffsetQuery::Earliest,
                    StartOffset::Latest if self.config.fetch.is_committed => OffsetQuery::Stable,
                    StartOffset::Latest => OffsetQuery::Latest,
                    StartOffset::Timestamp(_) if !ends.contains_key(&cursor.index) => {
                        OffsetQuery::Latest
                    }
                    StartOffset::Timestamp(timestamp) => OffsetQuery::Timestamp(timestamp),
                    StartOffset::Offset(offset) => {
                        self.add_cursor(cursor, offset);
                        continue;
                    }
                };
                queries.push((cursor.partition.clone(), query));
                unresolved.push(cursor);
            }
            if queries.is_empty() {
                return;
            }
            let results = async { self.get_connection().await?.list_offsets(&queries).await };
            let results = results.await.unwrap_or_else(|error| vec![Err(error); queries.len()]);
            for (mut cursor, result) in unresolved.into_iter().zip(results) {
                cursor.position = match (result, cursor.position) {
                    (Ok(end), StartOffset::Timestamp(_)) if !ends.contains_key(&cursor.index) => {
                        ends.insert(cursor.index, end);
                        cursor.position
                    }
                    (Ok(listed), _) => {
                        let listed = *ends
                            .get(&cursor.index)
                            .filter(|_| listed.offset < 0)
                            .unwrap_or(&listed);
                        cursor.log_epoch = Some(listed.leader_epoch)
                            .filter(|&epoch| LogEpoch::identifies_log(epoch));
                        StartOffset::Offset(listed.offset)
                    }
                    (Err(error), _) => {
                        self.release_cursor(cursor, error);
                        continue;
                    }
                };
                cursors.push(cursor);
            }
        }
    }

    fn add_cursor(&mut self, mut cursor: Cursor, offset: i64) {
        if std::mem::take(&mut cursor.is_resetting) {
            cursor.report_reset(offset.max(0));
        }
        self.progress.set_initial_position(cursor.index, offset.max(0));
        if offset < cursor.end_offset {
            self.session.set_offset(&cursor.partition, offset);
            self.cursors.insert(cursor.partition.clone(), (cursor, offset));
        }
    }

    fn release_cursor(&self, mut cursor: Cursor, error: ClientError) {
        if !error.is_retriable() || error.get_code() == Some(ResponseError::CorruptMessage) {
            let is_out_of_range = error.get_code() == Some(ResponseError::OffsetOutOfRange);
            cursor.report_error(error);
            match self.config.out_of_range_reset {
                Some(position) if is_out_of_range => {
                    (cursor.position, cursor.log_epoch) = (position, None);
                    cursor.is_resetting = true;
                }
                _ => return,
            }
        }
        _ = self.failures.send(cursor);
    }

    async fn fetch_records(&mut self) -> Result<()> {
        let connection = self.get_connection().await?;
        let request = self.session.build_request(&self.config.fetch);
        let timeout = self.client.get_config().request_timeout + self.config.fetch.max_wait;
        let response = connection.send_with_timeout(&request, timeout).await?;
        let is_session_lost = matches!(
            ResponseError::try_from_code(response.error_code),
            Some(ResponseError::FetchSessionIdNotFound | ResponseError::InvalidFetchSessionEpoch)
        );
        if is_session_lost && request.session_id != 0 {
            self.session.reset();
            return Ok(());
        }
        check_error_code(response.error_code, None)?;
        self.session.advance(response.session_id);
        for topic in response.responses {
            for data in topic.partitions {
                let partition = TopicPartition::from_name(&topic.topic, data.partition_index);
                self.handle_partition_data(&connection, &partition, data).await;
            }
        }
        Ok(())
    }

    async fn handle_partition_data(
        &mut self,
        connection: &Connection,
        partition: &TopicPartition,
        data: PartitionData,
    ) {
        let Some((cursor, offset)) = self.cursors.get_mut(partition) else { return };
        let leader = &data.current_leader;
        cursor.leader_hint.record_leader(*leader.leader_id, leader.leader_epoch);
        let mut result = FetchedRecords::from_response(cursor.partition.clone(), *offset, data);
        if let Ok(records) = &result {
            let epoch = records.batches.first().map_or(-1, |batch| batch.leader_epoch);
            result = cursor.bind_to_log(connection, *offset, epoch).await.and(result);
        }
        let error = match result {
            Ok(records) if records.next_offset == *offset => return,
            Ok(mut records) => {
                records.next_offset = records.next_offset.min(cursor.end_offset);
                records.batches.retain(|batch| batch.base_offset < cursor.end_offset);
                *offset = records.next_offset;
                cursor.position = StartOffset::Offset(*offset);
                if !records.batches.is_empty() {
                    cursor.deliver_records(records);
                }
                if *offset < cursor.end_offset {
                    return self.session.set_offset(&cursor.partition, *offset);
                }
                None
            }
            Err(error) => Some(describe_fetch_error(error, *offset)),
        };
        self.session.remove_partition(&cursor.partition);
        if let (Some((cursor, _)), Some(error)) = (self.cursors.remove(partition), error) {
            self.release_cursor(cursor, error);
        }
    }
}

fn describe_fetch_error(error: ClientError, offset: i64) -> ClientError {
    match error.get_code() {
        Some(code @ ResponseError::OffsetOutOfRange) => {
            let message = format!(
                "cannot fetch offset {offset}: it is outside the partition, the name was dropped \
                 and created again, or a restore or a forced recovery has truncated the log"
            );
            ClientError::from_code(code, message)
        }
        Some(code @ ResponseError::PolicyViolation) => ClientError::from_code(
            code,
            format!(
                "the continuous fork was stopped by disk pressure, and ends at offset {offset}"
            ),
        ),
        Some(code) => ClientError::from_code(code, format!("cannot fetch offset {offset}")),
        None => error,
    }
}
