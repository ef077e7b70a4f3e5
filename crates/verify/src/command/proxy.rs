//! Partitions a local cluster: each node dials each peer through a TCP proxy of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::NodeConfig;
use forklog_launcher::{PortRange, PortSelection};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The node IDs of a sender and a receiver.
pub type Link = (u32, u32);

pub struct PeerProxy {
    node_count: u16,
    ports: PortRange,
    peer_addresses: Mutex<BTreeMap<u32, String>>,
    blocked_links: Mutex<BTreeSet<Link>>,
}

impl PeerProxy {
    /// Listens on `node_count` squared ports until the Tokio runtime ends.
    pub async fn start(ports: &PortSelection, node_count: u16) -> anyhow::Result<Arc<Self>> {
        let proxy = Arc::new(Self {
            node_count,
            ports: PortRange::select(ports, node_count * node_count)?,
            peer_addresses: Mutex::default(),
            blocked_links: Mutex::default(),
        });
        for link in list_links(node_count.into()) {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, proxy.get_port(link))).await?;
            tokio::spawn(proxy.clone().accept_connections(listener, link));
        }
        Ok(proxy)
    }

    fn get_port(&self, (sender, receiver): Link) -> u16 {
        self.ports.base_port + (sender as u16 - 1) * self.node_count + (receiver as u16 - 1)
    }

    /// Makes a node dial its peers through this proxy.
    pub fn redirect_peers(&self, config: &mut NodeConfig) {
        self.peer_addresses.lock().insert(config.node_id, config.peer_address.clone());
        for peer in config.initial_nodes.iter_mut().filter(|peer| peer.node_id != config.node_id) {
            peer.peer_address =
                format!("127.0.0.1:{}", self.get_port((config.node_id, peer.node_id)));
        }
    }

    /// Replaces the set of links whose bytes are held back. As with TCP, a connection that outlives
    /// the partition delivers them late.
    pub fn block_links(&self, links: impl IntoIterator<Item = Link>) {
        *self.blocked_links.lock() = links.into_iter().collect();
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener, link: Link) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    drop(tokio::spawn(self.clone().forward_connection(stream, link)))
                }
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut dialer: TcpStream,
        link: Link,
    ) -> io::Result<()> {
        let address = self.peer_addresses.lock().get(&link.1).cloned().unwrap_or_default();
        let mut target = TcpStream::connect(address).await?;
        dialer.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let (dialer_reader, dialer_writer) = dialer.split();
        let (target_reader, target_writer) = target.split();
        tokio::select! {
            result = self.forward_bytes(dialer_reader, target_writer, link) => result,
            result = self.forward_bytes(target_reader, dialer_writer, (link.1, link.0)) => result,
        }
    }

    async fn forward_bytes(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        link: Link,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let result = reader.read(&mut buffer).await;
            // The end of the stream does not cross a partition either.
            while self.blocked_links.lock().contains(&link) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            match result? {
                0 => return Ok(()),
                byte_count => writer.write_all(&buffer[..byte_count]).await?,
            }
        }
    }
}

/// Both directions between all nodes from 1 to `node_count`.
pub fn list_links(node_count: u32) -> impl Iterator<Item = Link> {
    let pairs = (1..=node_count)
        .flat_map(move |sender| (1..=node_count).map(move |receiver| (sender, receiver)));
    pairs.filter(|(sender, receiver)| sender != receiver)
}

#[cfg(test)]
mod tests {
    use forklog_api::InitialNode;

    use super::*;

    #[tokio::test]
    async fn holds_back_one_direction_until_the_partition_ends() {
        let proxy = PeerProxy::start(&PortSelection::default(), 2).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer_address = listener.local_addr().unwrap().to_string();
        let initial_nodes = vec![InitialNode { node_id: 2, peer_address: peer_address.clone() }];
        let mut dialer_config = NodeConfig { node_id: 1, initial_nodes, ..NodeConfig::default() };
        proxy.redirect_peers(&mut NodeConfig { node_id: 2, peer_address, ..NodeConfig::default() });
        proxy.redirect_peers(&mut dialer_config);

        proxy.block_links([(1, 2)]);
        let mut dialer =
            TcpStream::connect(&dialer_config.initial_nodes[0].peer_address).await.unwrap();
        let (mut target, _) = listener.accept().await.unwrap();
        dialer.write_u8(1).await.unwrap();
        target.write_u8(2).await.unwrap();
        assert_eq!(dialer.read_u8().await.unwrap(), 2);
        assert!(tokio::time::timeout(5 * POLL_INTERVAL, target.read_u8()).await.is_err());
        proxy.block_links([]);
        assert_eq!(target.read_u8().await.unwrap(), 1);
    }
}
