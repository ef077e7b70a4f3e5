//! The selection of consecutive loopback ports.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rand::seq::SliceRandom;

/// The ports of a cluster that was just killed stay bound until its processes have exited.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub enum PortSelection {
    /// Starts at this port.
    Fixed(u16),
    /// Any free ports within this range.
    Search(Range<u16>),
}

impl Default for PortSelection {
    /// Searches below Linux's ephemeral ports, which an outgoing connection can take at any time.
    fn default() -> Self {
        Self::Search(10_000..20_000)
    }
}

/// Consecutive TCP ports that were free when they were selected.
#[derive(Debug)]
pub struct PortRange {
    pub base_port: u16,
    /// UDP sockets on the same port numbers. They exclude other searches, in any process, while a
    /// node has not bound its TCP ports yet or is down.
    _reservations: Vec<UdpSocket>,
}

impl PortRange {
    pub fn select(selection: &PortSelection, port_count: u16) -> anyhow::Result<Self> {
        match selection {
            PortSelection::Fixed(base_port) => Self::check_fixed(*base_port, port_count),
            PortSelection::Search(range) => Self::search(range.clone(), port_count),
        }
    }

    fn check_fixed(base_port: u16, port_count: u16) -> anyhow::Result<Self> {
        let end_port = u32::from(base_port) + u32::from(port_count);
        ensure!(
            base_port > 0 && end_port <= 1 << 16,
            "base port {base_port} does not leave {port_count} ports from 1 to 65535"
        );
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        for port in (0..port_count).map(|index| base_port + index) {
            while let Err(error) = TcpListener::bind((Ipv4Addr::LOCALHOST, port)) {
                if error.kind() != io::ErrorKind::AddrInUse || Instant::now() >= deadline {
                    bail!(
                        "cannot listen on 127.0.0.1:{port}: {error}; the cluster needs ports \
                         {base_port} to {}",
                        end_port - 1
                    );
                }
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        Ok(Self { base_port, _reservations: Vec::new() })
    }

    fn search(range: Range<u16>, port_count: u16) -> anyhow::Result<Self> {
        let mut base_ports: Vec<u16> =
            (range.start.max(1)..=range.end.saturating_sub(port_count)).collect();
        base_ports.shuffle(&mut rand::rng());
        let reserve_range = |base_port: u16| {
            let reservations = (base_port..base_port + port_count).map(reserve_port);
            Some(Self { base_port, _reservations: reservations.collect::<io::Result<_>>().ok()? })
        };
        base_ports.into_iter().find_map(reserve_range).with_context(|| {
            format!("there are no {port_count} consecutive free ports in {range:?}")
        })
    }
}

fn reserve_port(port: u16) -> io::Result<UdpSocket> {
    let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
    // It must not listen: a child that another thread is starting shares the socket until its exec.
    let probe = tokio::net::TcpSocket::new_v4()?;
    probe.set_reuseaddr(true)?;
    probe.bind((Ipv4Addr::LOCALHOST, port).into())?;
    Ok(reservation)
}
