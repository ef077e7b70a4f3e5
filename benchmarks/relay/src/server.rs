//! One node: it syncs each record on two of three replicas, and then acknowledges and delivers it.

use std::collections::{HashMap, VecDeque};
use std::mem;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token, Waker};

use crate::wal::{Wal, start_wal};
use crate::wire::*;

const LISTENER: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);
const SHARDS_PER_NODE: usize = 8;
const REPLICA_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Options {
    /// HOST:PORT of every server, in the same order everywhere; at least three
    #[arg(long, value_delimiter = ',')]
    servers: Vec<String>,
    /// This server's index in --servers
    #[arg(long)]
    index: usize,
    /// The listener has no authentication
    #[arg(long)]
    listen_address: SocketAddr,
    /// Created or overwritten
    #[arg(long)]
    wal_file: PathBuf,
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(8..))]
    wal_mb: u16,
    // Each of the next three options saves messages. Together they lowered p99 on twelve machines
    // from 61-82 ms to 29-47 ms. They are off so that the relay sends the messages of release 0.3.
    // Turn one on to try that design. See journal/measurements/node-load.md.
    /// Give all shards of three consecutive servers the same replicas, so that each has two peers
    #[arg(long)]
    fixed_followers: bool,
    /// The least time between two iterations of the event loop
    #[arg(long, default_value_t = 0)]
    tick_us: u64,
    /// The least time between two responses to one consumer
    #[arg(long, default_value_t = 0)]
    fetch_interval_us: u64,
    /// The server ends after this time
    #[arg(long)]
    duration_s: u32,
}

#[derive(Default)]
struct Session {
    /// The uncommitted record count of each unanswered Produce request.
    requests: VecDeque<usize>,
    answered_count: usize,
    undelivered: Vec<u8>,
    has_fetch: bool,
    last_response: Option<Instant>,
}

/// An uncommitted record.
struct Entry {
    sequence: u64,
    connection_index: usize,
    request_index: usize,
    record: Vec<u8>,
}

struct Server {
    options: Options,
    /// The first ones lead to the servers, in the order of `options.servers`.
    connections: Vec<(Connection, Session)>,
    shards: [VecDeque<Entry>; SHARDS_PER_NODE],
    /// Connection indexes by partition.
    subscribers: HashMap<usize, Vec<usize>>,
    /// The last of this node's sequences that each server has synced.
    synced_sequences: Vec<u64>,
    last_sequence: u64,
    wal: Wal,
    unwritten_bytes: Vec<u8>,
    /// The highest sequence of each connection in `unwritten_bytes`.
    unwritten_sequences: HashMap<usize, u64>,
    /// The same for the running WAL write.
    writing_sequences: HashMap<usize, u64>,
}

fn get_followers(options: &Options, shard: usize) -> [usize; 2] {
    let (index, node_count) = (options.index, options.servers.len());
    if options.fixed_followers {
        [1, 2].map(|step| index - index % REPLICA_COUNT + (index + step) % REPLICA_COUNT)
    } else {
        [0, 1].map(|step| (index + 1 + (2 * shard + step) % (node_count - 1)) % node_count)
    }
}

pub fn run_server(options: Options) -> anyhow::Result<()> {
    let (node_count, index) = (options.servers.len(), options.index);
    ensure!(node_count >= REPLICA_COUNT, "--servers needs three addresses, but has {node_count}");
    ensure!(index < node_count, "--index must be below {node_count}, but is {index}");
    ensure!(
        !options.fixed_followers || node_count.is_multiple_of(REPLICA_COUNT),
        "--fixed-followers needs a multiple of three servers, but there are {node_count}"
    );
    let mut poll = Poll::new()?;
    let mut listener = TcpListener::bind(options.listen_address)
        .with_context(|| format!("cannot listen on {}", options.listen_address))?;
    poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    let waker = Waker::new(poll.registry(), WAKER)?;
    let wal = start_wal(&options.wal_file, usize::from(options.wal_mb) << 20, waker)
        .with_context(|| format!("cannot fill {}", options.wal_file.display()))?;
    let mut connections = Vec::new();
    for (index, address) in options.servers.iter().enumerate() {
        connections
            .push((Connection::connect(address, poll.registry(), index)?, Session::default()));
    }
    let tick = Duration::from_micros(options.tick_us);
    let deadline = Instant::now() + Duration::from_secs(options.duration_s.into());
    let mut server = Server {
        options,
        connections,
        shards: Default::default(),
        subscribers: HashMap::new(),
        synced_sequences: vec![0; node_count],
        last_sequence: 0,
        wal,
        unwritten_bytes: Vec::new(),
        unwritten_sequences: HashMap::new(),
        writing_sequences: HashMap::new(),
    };
    let (mut events, mut buffer) = (Events::with_capacity(4096), vec![0; READ_BUFFER_BYTES]);

    while Instant::now() < deadline {
        poll.poll(&mut events, Some(Duration::from_millis(1)))?;
        let now = Instant::now();
        for event in &events {
            match event.token() {
                WAKER => {}
                LISTENER => {
                    while let Ok((stream, _)) = listener.accept() {
                        let connection =
                            Connection::new(stream, poll.registry(), server.connections.len())?;
                        server.connections.push((connection, Session::default()));
                    }
                }
                Token(index) => {
                    for frame in server.connections[index].0.read_frames(&mut buffer) {
                        server.handle_frame(index, frame)?;
                    }
                }
            }
        }
        server.advance_wal()?;
        server.commit_entries();
        server.send_responses(now);
        std::thread::sleep(tick.saturating_sub(now.elapsed()));
    }
    Ok(())
}

impl Server {
    fn handle_frame(&mut self, connection_index: usize, frame: Frame) -> anyhow::Result<()> {
        let (connection, session) = &mut self.connections[connection_index];
        match frame.kind {
            PRODUCE => self.append_records(connection_index, &frame.payload),
            REPLICATE => {
                self.unwritten_bytes.extend(frame.payload);
                self.unwritten_sequences.insert(connection_index, frame.argument);
            }
            REPLICATE_RESPONSE => self.synced_sequences[connection_index] = frame.argument,
            SUBSCRIBE => {
                self.subscribers.entry(frame.argument as usize).or_default().push(connection_index);
                connection.queue_frame(SUBSCRIBE_RESPONSE, 0, &[]);
            }
            FETCH => session.has_fetch = true,
            kind => bail!("unexpected frame kind {kind}"),
        }
        Ok(())
    }

    fn append_records(&mut self, connection_index: usize, records: &[u8]) {
        let session = &mut self.connections[connection_index].1;
        let request_index = session.answered_count + session.requests.len();
        session.requests.push_back(records.len() / RECORD_BYTES);
        for record in records.chunks(RECORD_BYTES) {
            self.last_sequence += 1;
            let (sequence, partition) =
                (self.last_sequence, RecordHeader::decode(record).partition);
            let shard = partition / self.options.servers.len() % SHARDS_PER_NODE;
            for follower in get_followers(&self.options, shard) {
                self.connections[follower].0.queue_frame(REPLICATE, sequence, record);
            }
            let entry = Entry { sequence, connection_index, request_index, record: record.into() };
            self.shards[shard].push_back(entry);
        }
        self.unwritten_bytes.extend(records);
        self.unwritten_sequences.insert(self.options.index, self.last_sequence);
    }

    /// Reports a finished WAL write to the leaders of its records, and starts the next one.
    fn advance_wal(&mut self) -> anyhow::Result<()> {
        if let Ok(result) = self.wal.results.try_recv() {
            result.context("cannot write the WAL")?;
            for (index, sequence) in self.writing_sequences.drain() {
                if index == self.options.index {
                    self.synced_sequences[index] = sequence;
                } else {
                    self.connections[index].0.queue_frame(REPLICATE_RESPONSE, sequence, &[]);
                }
            }
        }
        if self.writing_sequences.is_empty() && !self.unwritten_sequences.is_empty() {
            mem::swap(&mut self.writing_sequences, &mut self.unwritten_sequences);
            self.wal.writes.send(mem::take(&mut self.unwritten_bytes))?;
        }
        Ok(())
    }

    /// Passes each record that a majority has synced to its subscribers.
    fn commit_entries(&mut self) {
        for (shard, entries) in self.shards.iter_mut().enumerate() {
            let [first, second] = get_followers(&self.options, shard);
            let mut sequences =
                [self.options.index, first, second].map(|index| self.synced_sequences[index]);
            sequences.sort_unstable();
            while let Some(entry) = entries.pop_front_if(|entry| entry.sequence <= sequences[1]) {
                let session = &mut self.connections[entry.connection_index].1;
                session.requests[entry.request_index - session.answered_count] -= 1;
                let partition = RecordHeader::decode(&entry.record).partition;
                for &index in self.subscribers.get(&partition).into_iter().flatten() {
                    let (connection, session) = &mut self.connections[index];
                    if !connection.is_closed {
                        session.undelivered.extend(&entry.record);
                    }
                }
            }
        }
    }

    /// Also sends the queued frames to the peers.
    fn send_responses(&mut self, now: Instant) {
        let fetch_interval = Duration::from_micros(self.options.fetch_interval_us);
        for (connection, session) in &mut self.connections {
            while session.requests.pop_front_if(|count| *count == 0).is_some() {
                session.answered_count += 1;
                connection.queue_frame(PRODUCE_RESPONSE, 0, &[]);
            }
            let is_due = session.last_response.is_none_or(|time| now - time >= fetch_interval);
            if session.has_fetch && is_due && !session.undelivered.is_empty() {
                connection.queue_frame(FETCH_RESPONSE, 0, &session.undelivered);
                session.undelivered.clear();
                (session.has_fetch, session.last_response) = (false, Some(now));
            }
            connection.flush();
        }
    }
}
