//! A process's view of the network: the [`Network`], [`Listener`] and [`Stream`] implementations.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use forklog_env::{Listener, Network, Stream};
use rand::Rng;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep};

use super::pipe::Pipe;
use super::{Connection, NetworkState, SimulatedNetwork, Socket, SocketState};
use crate::process::Process;

/// Linux retransmits a SYN after these intervals, and then fails with a timeout.
const SYN_TIMEOUTS_S: [u64; 7] = [1, 2, 4, 8, 16, 32, 64];
const CONNECTING_SIDE: usize = 0;
const ACCEPTING_SIDE: usize = 1;

fn create_address_error(kind: ErrorKind, address: &str) -> io::Error {
    io::Error::new(kind, format!("{address}: {kind}"))
}

fn parse_address(address: &str) -> io::Result<(&str, u16)> {
    (address.rsplit_once(':'))
        .and_then(|(host_name, port)| Some((host_name, port.parse().ok()?)))
        .ok_or_else(|| create_address_error(ErrorKind::InvalidInput, address))
}

#[derive(Clone)]
pub struct ProcessNetwork {
    pub network: SimulatedNetwork,
    pub host_index: usize,
    pub process: Arc<Process>,
}

impl ProcessNetwork {
    /// Returns the new connection's ID, or `None` if the SYN or its answer is lost.
    fn send_syn(&self, address: &str) -> io::Result<Option<u64>> {
        self.process.check_alive()?;
        let (host_name, port) = parse_address(address)?;
        let mut state = self.network.state.lock();
        let remote_index = (state.topology.host_names.iter().position(|name| name == host_name))
            .ok_or_else(|| create_address_error(ErrorKind::HostUnreachable, address))?;
        if !state.topology.allows_round_trip(self.host_index, remote_index) {
            return Ok(None);
        }
        let connection_id = state.next_connection_id;
        (state.listeners.get(&(remote_index, port)))
            .and_then(|backlog| backlog.send(connection_id).ok())
            .ok_or_else(|| create_address_error(ErrorKind::ConnectionRefused, address))?;
        let sockets = [self.host_index, remote_index].map(|host_index| {
            let outgoing = Pipe::new(state.framed_ports.contains(&port));
            Socket { host_index, state: SocketState::Open, outgoing }
        });
        state.connections.insert(connection_id, Connection { sockets, is_reset: false });
        state.next_connection_id += 1;
        Ok(Some(connection_id))
    }

    fn create_stream(&self, connection_id: u64, side: usize) -> Box<dyn Stream> {
        let arrival_timer = Box::pin(tokio::time::sleep(Duration::ZERO));
        let network = self.network.clone();
        Box::new(SimulatedStream { network, connection_id, side, arrival_timer })
    }
}

#[async_trait]
impl Network for ProcessNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        for timeout_s in SYN_TIMEOUTS_S {
            let latency = self.network.state.lock().profile.latency;
            self.network.context.wait_for_latency(latency).await;
            if let Some(connection_id) = self.send_syn(address)? {
                return Ok(self.create_stream(connection_id, CONNECTING_SIDE));
            }
            tokio::time::sleep(Duration::from_secs(timeout_s)).await;
        }
        Err(create_address_error(ErrorKind::TimedOut, address))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.process.check_alive()?;
        let key = (self.host_index, parse_address(address)?.1);
        let listeners = &mut self.network.state.lock().listeners;
        if listeners.get(&key).is_some_and(|backlog| !backlog.is_closed()) {
            return Err(create_address_error(ErrorKind::AddrInUse, address));
        }
        let (sender, backlog) = mpsc::unbounded_channel();
        listeners.insert(key, sender);
        Ok(Box::new(SimulatedListener { network: self.clone(), backlog }))
    }
}

struct SimulatedListener {
    network: ProcessNetwork,
    backlog: mpsc::UnboundedReceiver<u64>,
}

#[async_trait]
impl Listener for SimulatedListener {
    async fn accept(&mut self) -> io::Result<(Box<dyn Stream>, String)> {
        let connection_id = self.backlog.recv().await.ok_or(ErrorKind::ConnectionAborted)?;
        self.network.process.check_alive()?;
        let state = self.network.network.state.lock();
        let remote_index = state.connections[&connection_id].sockets[CONNECTING_SIDE].host_index;
        let remote_port = 32768 + connection_id % 32768;
        let remote_address = format!("{}:{remote_port}", state.topology.host_names[remote_index]);
        Ok((self.network.create_stream(connection_id, ACCEPTING_SIDE), remote_address))
    }
}

impl Drop for SimulatedListener {
    fn drop(&mut self) {
        while let Ok(connection_id) = self.backlog.try_recv() {
            self.network.network.state.lock().close_socket(connection_id, ACCEPTING_SIDE);
        }
    }
}

impl NetworkState {
    fn close_socket(&mut self, connection_id: u64, side: usize) {
        let Some(connection) = self.connections.get_mut(&connection_id) else { return };
        connection.close_socket(side);
        if !connection.has_open_socket() {
            self.connections.remove(&connection_id);
        }
    }
}

struct SimulatedStream {
    network: SimulatedNetwork,
    connection_id: u64,
    side: usize,
    arrival_timer: Pin<Box<Sleep>>,
}

/// Returns the local and the remote socket of a connection that is still usable.
fn get_sockets(
    connection: Option<&mut Connection>,
    side: usize,
) -> io::Result<(&mut Socket, &mut Socket)> {
    let Some(Connection { sockets: [connecting, accepted], is_reset: false }) = connection else {
        return Err(ErrorKind::ConnectionReset.into());
    };
    let (local, remote) =
        if side == CONNECTING_SIDE { (connecting, accepted) } else { (accepted, connecting) };
    if local.state != SocketState::Open {
        return Err(ErrorKind::NotConnected.into());
    }
    Ok((local, remote))
}

impl AsyncRead for SimulatedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        task_context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let NetworkState { connections, topology, profile, .. } = &mut *this.network.state.lock();
        let (local, remote) = get_sockets(connections.get_mut(&this.connection_id), this.side)?;
        let block_time = topology.blocked_links.get(&(remote.host_index, local.host_index));
        remote.outgoing.reader = Some(task_context.waker().clone());
        let Some(arrival_time) = (remote.outgoing.get_next_arrival_time())
            .filter(|arrival_time| block_time.is_none_or(|block_time| arrival_time < block_time))
        else {
            // A rebooted host answers data for a socket that it has lost with a reset. A socket
            // that sends nothing never learns of the loss.
            if remote.state == SocketState::Lost
                && local.outgoing.queued_bytes > 0
                && topology.allows_round_trip(local.host_index, remote.host_index)
            {
                return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
            }
            return Poll::Pending;
        };
        if arrival_time > Instant::now() {
            this.arrival_timer.as_mut().reset(arrival_time);
            ready!(this.arrival_timer.as_mut().poll(task_context));
        }
        let mut random = this.network.context.lock_random();
        let mut max_length = buffer.remaining();
        if random.random_bool(profile.short_read_probability) {
            let available_length = max_length.min(remote.outgoing.queued_bytes);
            max_length = random.random_range(available_length.min(1)..=available_length);
        }
        remote.outgoing.reader = None;
        let time = if block_time.is_some() { arrival_time } else { Instant::now() };
        remote.outgoing.receive_bytes(buffer, max_length, time);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SimulatedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        task_context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let NetworkState {
            connections,
            topology,
            profile,
            send_delays,
            send_rates,
            link_rates,
            ..
        } = &mut *self.network.state.lock();
        let (local, remote) = get_sockets(connections.get_mut(&self.connection_id), self.side)?;
        let is_remote_gone = remote.state != SocketState::Open
            && topology.allows_round_trip(local.host_index, remote.host_index);
        // The first write to a closed socket succeeds; its reset fails the next one.
        if local.outgoing.is_finished || (is_remote_gone && local.outgoing.queued_bytes > 0) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if is_remote_gone {
            remote.outgoing.wake_tasks();
        }
        let free_bytes = profile.buffer_bytes.saturating_sub(local.outgoing.queued_bytes);
        if free_bytes == 0 {
            local.outgoing.writer = Some(task_context.waker().clone());
            return Poll::Pending;
        }
        let data = &data[..data.len().min(free_bytes)];
        if !data.is_empty() {
            self.network.context.record_event((self.connection_id, data));
            let delay = send_delays.get(&local.host_index).copied().unwrap_or_default();
            let link_rate = link_rates.get(&(local.host_index, remote.host_index));
            let send_rate = link_rate.or(send_rates.get(&local.host_index)).copied();
            let bytes_per_second = send_rate.or(profile.bytes_per_second);
            local.outgoing.send_bytes(
                data,
                delay,
                &super::NetworkProfile { bytes_per_second, ..*profile },
                &mut *self.network.context.lock_random(),
            );
        }
        Poll::Ready(Ok(data.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let connections = &mut self.network.state.lock().connections;
        let (local, _) = get_sockets(connections.get_mut(&self.connection_id), self.side)?;
        local.outgoing.finish();
        Poll::Ready(Ok(()))
    }
}

impl Stream for SimulatedStream {
    fn move_to_current_pool(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        Ok(self)
    }
}

impl Drop for SimulatedStream {
    fn drop(&mut self) {
        self.network.state.lock().close_socket(self.connection_id, self.side);
    }
}
