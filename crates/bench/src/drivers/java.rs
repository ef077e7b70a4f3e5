//! Production through Kafka's Java client. Each worker process starts one JVM with `ClientBridge.java`,
//! which runs a client for each connection to its Unix socket. Records are generated, timed and checked
//! here, so the latencies include two passes through such a socket. Agents use the built-in client.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use async_trait::async_trait;
use bytes::{Buf, BufMut, BytesMut};
use forklog_client::{Client, Compression, ForkOptions};
use forklog_kafka::records::Record;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::process::{Child, Command};
use tokio::sync::{OnceCell, watch};

use super::outcome_sorter::OutcomeSorter;
use super::{
    BuiltinDriver, Driver, GroupMember, GroupOptions, ProducerOptions, ReceiveError, RecordSender,
    RecordVisitor,
};
use crate::checker::ReplayChecker;
use crate::operations::{LogEnd, ReadProgress};
use crate::plan::Plan;
use crate::record::{RecordFormat, RecordIdentity};

const SOURCE_NAME: &str = "ClientBridge.java";
const SOCKET_NAME: &str = "bridge.socket";
const READ_SIZE: usize = 256 << 10;

static BRIDGE: OnceCell<Bridge> = OnceCell::const_new();

/// The JVM deletes `directory` and exits when this process does, which closes its input.
struct Bridge {
    directory: TempDir,
    _process: Child,
}

impl Bridge {
    async fn start() -> anyhow::Result<Self> {
        let directory = tempfile::tempdir()?;
        let source_path = directory.path().join(SOURCE_NAME);
        std::fs::write(&source_path, include_str!("ClientBridge.java"))?;
        let mut command = Command::new("java");
        command.arg(source_path).arg(directory.path().join(SOCKET_NAME));
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().context("--client java cannot start `java`")?;
        let mut output = BufReader::new(process.stdout.take().expect("the output is piped"));
        ensure!(
            output.read_line(&mut String::new()).await? > 0,
            "`java` has exited; --client java needs JDK 17, and Kafka's client jars in CLASSPATH"
        );
        Ok(Self { directory, _process: process })
    }
}

/// Reads frames, each of which follows its size in four bytes.
struct FrameReader {
    socket: OwnedReadHalf,
    buffer: BytesMut,
}

impl FrameReader {
    /// Cancel-safe.
    async fn read_frame(&mut self) -> anyhow::Result<BytesMut> {
        loop {
            if let Some((size, rest)) = self.buffer.split_first_chunk()
                && let size = u32::from_be_bytes(*size) as usize
                && rest.len() >= size
            {
                self.buffer.advance(size_of::<u32>());
                return Ok(self.buffer.split_to(size));
            }
            if self.buffer.capacity() - self.buffer.len() < READ_SIZE / 4 {
                self.buffer.reserve(READ_SIZE);
            }
            ensure!(self.socket.read_buf(&mut self.buffer).await? > 0, "`java` has exited");
        }
    }
}

fn put_field(output: &mut Vec<u8>, field: &[u8]) {
    output.put_u32(field.len() as u32);
    output.put_slice(field);
}

fn get_field<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    let size = input.get_u32() as usize;
    input.split_off(..size).expect("the bridge writes whole fields")
}

/// `arguments` are those of a role in `ClientBridge.java`, and `properties` are the client's.
async fn start_client(
    plan: &Plan,
    arguments: String,
    properties: String,
) -> anyhow::Result<(FrameReader, OwnedWriteHalf)> {
    let bridge = BRIDGE.get_or_try_init(Bridge::start).await?;
    let socket = UnixStream::connect(bridge.directory.path().join(SOCKET_NAME)).await?;
    let ((socket, mut writer), mut frame) = (socket.into_split(), Vec::new());
    let text = format!("{arguments}\nbootstrap.servers={}\n{properties}", plan.bootstrap_servers);
    put_field(&mut frame, text.as_bytes());
    writer.write_all(&frame).await?;
    Ok((FrameReader { socket, buffer: BytesMut::new() }, writer))
}

pub struct JavaDriver;

#[async_trait]
impl Driver for JavaDriver {
    async fn start_producer(
        &self,
        plan: &Plan,
        ProducerOptions { client_id, compression, on_outcome }: ProducerOptions,
    ) -> anyhow::Result<Box<dyn RecordSender>> {
        let (codec, linger_ms) =
            (format!("{compression:?}").to_lowercase(), plan.workload.linger_ms);
        let properties =
            format!("client.id={client_id}\ncompression.type={codec}\nlinger.ms={linger_ms}");
        let (mut reader, writer) =
            start_client(plan, format!("producer {}", plan.topic), properties).await?;
        reader.read_frame().await?;
        let (count_sender, outcome_count) = watch::channel(0);
        tokio::spawn(report_outcomes(reader, OutcomeSorter::new(on_outcome), count_sender));
        let (format, (value, frame)) = (plan.get_record_format(), Default::default());
        Ok(Box::new(Sender { writer, format, value, frame, send_count: 0, outcome_count }))
    }

    /// As with librdkafka, the member assigns its partitions itself.
    async fn join_group(
        &self,
        plan: &Plan,
        GroupOptions { client_id, group_id, partitions }: &GroupOptions,
    ) -> anyhow::Result<(Box<dyn GroupMember>, BTreeMap<u32, i64>)> {
        let arguments = format!("consumer {} {} {}", plan.topic, partitions.start, partitions.end);
        let properties = format!(
            "client.id={client_id}\ngroup.id={group_id}\nauto.commit.interval.ms={}",
            plan.workload.commit_interval_ms
        );
        let (mut reader, writer) = start_client(plan, arguments, properties).await?;
        let mut offsets = reader.read_frame().await?;
        let positions = partitions.clone().map(|partition| (partition, offsets.get_i64()));
        Ok((Box::new(Member { reader, writer }), positions.collect()))
    }

    async fn create_fork(
        &self,
        client: &Client,
        name: &str,
        options: &ForkOptions,
    ) -> anyhow::Result<Duration> {
        BuiltinDriver.create_fork(client, name, options).await
    }

    async fn read_and_check(
        &self,
        client: &Client,
        topic: &str,
        checkers: &mut [ReplayChecker],
        log_end: LogEnd,
        on_progress: &mut (dyn FnMut(ReadProgress) + Send),
    ) -> anyhow::Result<()> {
        BuiltinDriver.read_and_check(client, topic, checkers, log_end, on_progress).await
    }

    async fn append_records(
        &self,
        client: &Client,
        topic: &str,
        compression: Compression,
        format: RecordFormat,
        identities: &[RecordIdentity],
    ) -> anyhow::Result<Vec<i64>> {
        BuiltinDriver.append_records(client, topic, compression, format, identities).await
    }
}

async fn report_outcomes(
    mut reader: FrameReader,
    sorter: OutcomeSorter,
    outcome_count: watch::Sender<u64>,
) {
    while let Ok(mut frame) = reader.read_frame().await {
        let (partition, sequence, offset) = (frame.get_u32(), frame.get_u64(), frame.get_i64());
        let result =
            if frame.is_empty() { Ok(offset) } else { Err(String::from_utf8_lossy(&frame).into()) };
        sorter.add_result(partition, sequence as usize, result);
        outcome_count.send_modify(|count| *count += 1);
    }
}

struct Sender {
    writer: OwnedWriteHalf,
    format: RecordFormat,
    value: Vec<u8>,
    frame: Vec<u8>,
    send_count: u64,
    outcome_count: watch::Receiver<u64>,
}

#[async_trait]
impl RecordSender for Sender {
    async fn send_record(
        &mut self,
        identity: &RecordIdentity,
        timestamp: i64,
    ) -> anyhow::Result<()> {
        let Self { format, value, frame, .. } = self;
        let key = format.encode(identity, value);
        frame.clear();
        frame.put_u32(0);
        frame.put_u32(identity.partition);
        frame.put_u64(identity.sequence);
        frame.put_i64(timestamp);
        put_field(frame, &key);
        put_field(frame, value);
        let size = (frame.len() - size_of::<u32>()) as u32;
        frame[..size_of::<u32>()].copy_from_slice(&size.to_be_bytes());
        self.send_count += 1;
        self.writer.write_all(&self.frame).await.context("`java` has exited")
    }

    async fn wait_for_outcomes(&self) {
        // If the JVM has exited, its consumers report that.
        let _ = self.outcome_count.clone().wait_for(|count| *count == self.send_count).await;
    }
}

struct Member {
    reader: FrameReader,
    writer: OwnedWriteHalf,
}

#[async_trait]
impl GroupMember for Member {
    async fn receive_records(&mut self, visit: &mut RecordVisitor<'_>) -> Result<(), ReceiveError> {
        let frame = self.reader.read_frame().await;
        let frame = frame.map_err(|error| ReceiveError::Fatal(error.to_string()))?;
        let input = &mut &frame[..];
        while !input.is_empty() {
            let (partition, offset, timestamp) =
                (input.get_u32(), input.get_i64(), input.get_i64());
            let (key, value) = (Some(get_field(input)), Some(get_field(input)));
            visit(
                partition,
                &Record { offset, timestamp, key, value, headers: Default::default() },
            );
        }
        Ok(())
    }

    /// The bridge commits at the end of its input, and confirms that with an empty frame.
    async fn commit_and_close(mut self: Box<Self>) -> anyhow::Result<()> {
        self.writer.shutdown().await?;
        while !self.reader.read_frame().await?.is_empty() {}
        Ok(())
    }
}
