//! A network of TCP-like connections, and the faults that a test can inject into it.

mod pipe;
mod sockets;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_env::Network;
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::mpsc;
use tokio::time::Instant;

use self::pipe::Pipe;
use crate::Host;
use crate::context::{Context, Latency};
use crate::process::Process;

/// The faults of each datagram frame on a framed port. A delayed frame is overtaken by later ones.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameFaults {
    pub drop_probability: f64,
    pub duplicate_probability: f64,
    pub delay_probability: f64,
    /// The maximum delay of a delayed frame or a duplicate.
    pub max_delay_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct NetworkProfile {
    /// The one-way latency.
    pub latency: Latency,
    /// The unread bytes in one direction of a connection at which the writer blocks.
    pub buffer_bytes: usize,
    /// The probability that a read returns only a part of the bytes that have arrived.
    pub short_read_probability: f64,
    pub frame_faults: FrameFaults,
    /// Limits each direction of a connection to a framed port, whose frames then have no faults.
    pub bytes_per_second: Option<u32>,
}

impl Default for NetworkProfile {
    fn default() -> Self {
        Self {
            latency: Latency { delay_probability: 0.5, max_delay_ms: 2, ..Latency::default() },
            buffer_bytes: 256 * 1024,
            short_read_probability: 0.05,
            frame_faults: FrameFaults::default(),
            bytes_per_second: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SocketState {
    Open,
    Closed,
    /// The host lost power, and told the remote socket nothing.
    Lost,
}

struct Socket {
    host_index: usize,
    state: SocketState,
    outgoing: Pipe,
}

struct Connection {
    /// The connecting socket and the accepted socket.
    sockets: [Socket; 2],
    is_reset: bool,
}

impl Connection {
    fn wake_tasks(&mut self) {
        self.sockets.iter_mut().for_each(|socket| socket.outgoing.wake_tasks());
    }

    fn close_socket(&mut self, side: usize) {
        let socket = &mut self.sockets[side];
        if socket.state == SocketState::Open {
            socket.state = SocketState::Closed;
            socket.outgoing.finish();
            self.wake_tasks();
        }
    }

    fn has_open_socket(&self) -> bool {
        self.sockets.iter().any(|socket| socket.state == SocketState::Open)
    }
}

/// The hosts, and which of them can reach which.
#[derive(Default)]
struct Topology {
    host_names: Vec<String>,
    unpowered_hosts: BTreeSet<usize>,
    /// The time since which each (sender, receiver) link is blocked.
    blocked_links: BTreeMap<(usize, usize), Instant>,
}

impl Topology {
    fn allows_round_trip(&self, from: usize, to: usize) -> bool {
        !self.unpowered_hosts.contains(&to)
            && !self.blocked_links.contains_key(&(from, to))
            && !self.blocked_links.contains_key(&(to, from))
    }
}

#[derive(Default)]
struct NetworkState {
    profile: NetworkProfile,
    topology: Topology,
    framed_ports: BTreeSet<u16>,
    /// By host index.
    send_delays: BTreeMap<usize, Duration>,
    /// By host index. Each replaces [`NetworkProfile::bytes_per_second`].
    send_rates: BTreeMap<usize, u32>,
    /// By the host indexes of the sender and the receiver. Each replaces the sender's rate.
    link_rates: BTreeMap<(usize, usize), u32>,
    /// The backlog of connection IDs for each (host index, port).
    listeners: BTreeMap<(usize, u16), mpsc::UnboundedSender<u64>>,
    connections: BTreeMap<u64, Connection>,
    next_connection_id: u64,
}

impl NetworkState {
    fn update_sockets(&mut self, host_index: usize, update: impl Fn(&mut Connection, usize)) {
        self.connections.retain(|_, connection| {
            for side in 0..2 {
                if connection.sockets[side].host_index == host_index {
                    update(connection, side);
                }
            }
            connection.has_open_socket()
        });
    }
}

#[derive(Clone)]
pub struct SimulatedNetwork {
    context: Arc<Context>,
    state: Arc<Mutex<NetworkState>>,
}

impl SimulatedNetwork {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context, state: Arc::default() }
    }

    pub(crate) fn register_host(&self, name: &str) -> usize {
        let host_names = &mut self.state.lock().topology.host_names;
        assert!(host_names.iter().all(|other| other != name), "host name {name} is in use");
        host_names.push(name.to_owned());
        host_names.len() - 1
    }

    pub(crate) fn attach_process(
        &self,
        host_index: usize,
        process: Arc<Process>,
    ) -> Arc<dyn Network> {
        let mut state = self.state.lock();
        state.topology.unpowered_hosts.remove(&host_index);
        state.update_sockets(host_index, |connection, _| connection.wake_tasks());
        Arc::new(sockets::ProcessNetwork { network: self.clone(), host_index, process })
    }

    pub(crate) fn close_sockets(&self, host_index: usize) {
        let mut state = self.state.lock();
        state.listeners.retain(|(listener_host_index, _), _| *listener_host_index != host_index);
        state.update_sockets(host_index, Connection::close_socket);
    }

    pub(crate) fn cut_power(&self, host_index: usize) {
        let mut state = self.state.lock();
        state.topology.unpowered_hosts.insert(host_index);
        state.update_sockets(host_index, |connection, side| {
            connection.sockets[side].state = SocketState::Lost;
            connection.sockets[side].outgoing.discard_packets_after(Instant::now());
        });
    }

    pub fn set_profile(&self, profile: NetworkProfile) {
        self.state.lock().profile = profile;
    }

    /// Adds `delay` to all data that `host` sends.
    pub fn set_send_delay(&self, host: &Host, delay: Duration) {
        self.state.lock().send_delays.insert(host.index, delay);
    }

    /// Sets [`NetworkProfile::bytes_per_second`] for what `host` sends.
    pub fn set_send_rate(&self, host: &Host, bytes_per_second: u32) {
        self.state.lock().send_rates.insert(host.index, bytes_per_second);
    }

    /// Like [`Self::set_send_rate`], for what `sender` sends to `receiver`.
    pub fn set_link_rate(&self, sender: &Host, receiver: &Host, bytes_per_second: u32) {
        self.state.lock().link_rates.insert((sender.index, receiver.index), bytes_per_second);
    }

    pub fn set_frame_faults(&self, frame_faults: FrameFaults) {
        self.state.lock().profile.frame_faults = frame_faults;
    }

    /// Declares that connections to `port` carry frames: a big-endian `u32` length, then a body. A
    /// frame whose first body byte is 1 is a datagram, to which the [`FrameFaults`] apply.
    pub fn mark_framed_port(&self, port: u16) {
        self.state.lock().framed_ports.insert(port);
    }

    /// Stalls the data from `sender` to `receiver`, and new connections in both directions.
    pub fn block_link(&self, sender: &Host, receiver: &Host) {
        let blocked_links = &mut self.state.lock().topology.blocked_links;
        blocked_links.entry((sender.index, receiver.index)).or_insert_with(Instant::now);
    }

    /// Blocks both directions between each host of `left` and each host of `right`.
    pub fn partition_hosts(&self, left: &[Host], right: &[Host]) {
        for left_host in left {
            for right_host in right {
                self.block_link(left_host, right_host);
                self.block_link(right_host, left_host);
            }
        }
    }

    /// Unblocks all links. A connection across one is reset with `reset_probability`, and
    /// otherwise delivers its stalled data.
    pub fn heal_links(&self, reset_probability: f64) {
        let mut state = self.state.lock();
        let blocked_links = std::mem::take(&mut state.topology.blocked_links);
        for connection in state.connections.values_mut() {
            let [left, right] = connection.sockets.each_ref().map(|socket| socket.host_index);
            if [(left, right), (right, left)].iter().any(|link| blocked_links.contains_key(link)) {
                connection.is_reset |= self.context.lock_random().random_bool(reset_probability);
                connection.wake_tasks();
            }
        }
    }

    /// Resets each connection of `host` with `probability`. Data in flight is lost.
    pub fn reset_connections(&self, host: &Host, probability: f64) {
        self.state.lock().update_sockets(host.index, |connection, _| {
            connection.is_reset |= self.context.lock_random().random_bool(probability);
            connection.wake_tasks();
        });
    }
}
