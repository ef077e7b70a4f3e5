//! Partitions a local cluster: all connections between nodes pass a TCP proxy.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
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
    ports: PortRange,
    peer_addresses: Mutex<BTreeMap<u32, String>>,
    blocked_links: Mutex<BTreeSet<Link>>,
}

impl PeerProxy {
    /// Listens on `node_count` ports until the Tokio runtime ends.
    pub async fn start(ports: &PortSelection, node_count: u16) -> anyhow::Result<Arc<Self>> {
        let proxy = Arc::new(Self {
            ports: PortRange::select(ports, node_count)?,
            peer_addresses: Mutex::default(),
            blocked_links: Mutex::default(),
        });
        for node_id in 1..=node_count.into() {
            let listener = TcpListener::bind(proxy.get_address(node_id)).await?;
            tokio::spawn(proxy.clone().accept_connections(listener, node_id));
        }
        Ok(proxy)
    }

    fn get_address(&self, node_id: u32) -> String {
        format!("127.0.0.1:{}", u32::from(self.ports.base_port) + node_id - 1)
    }

    /// Makes a node and its peers dial each other through this proxy.
    pub fn redirect_peers(&self, config: &mut NodeConfig) {
        self.peer_addresses.lock().insert(config.node_id, config.peer_address.clone());
        config.advertised_peer_address = Some(self.get_address(config.node_id));
        for peer in &mut config.initial_nodes {
            peer.peer_address = self.get_address(peer.node_id);
        }
        for (node_id, address) in (1..).zip(&mut config.seed_addresses) {
            *address = self.get_address(node_id);
        }
    }

    /// Replaces the set of links whose bytes are held back. As with TCP, a connection that outlives
    /// the partition delivers them late.
    pub fn block_links(&self, links: impl IntoIterator<Item = Link>) {
        *self.blocked_links.lock() = links.into_iter().collect();
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener, receiver: u32) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    drop(tokio::spawn(self.clone().forward_connection(stream, receiver)))
                }
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut dialer: TcpStream,
        receiver: u32,
    ) -> io::Result<()> {
        let (sender, first_frame) = read_first_frame(&mut dialer).await?;
        let link = (sender, receiver);
        let address = self.peer_addresses.lock().get(&link.1).cloned().unwrap_or_default();
        let mut target = TcpStream::connect(address).await?;
        dialer.set_nodelay(true)?;
        target.set_nodelay(true)?;
        let (dialer_reader, dialer_writer) = dialer.split();
        let (target_reader, target_writer) = target.split();
        tokio::select! {
            result = self.forward_bytes(first_frame.chain(dialer_reader), target_writer, link) => result,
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

/// Returns the ID of the node that has opened a peer connection, and the frame that names it.
async fn read_first_frame(stream: &mut TcpStream) -> io::Result<(u32, Vec<u8>)> {
    let length = stream.read_u32().await?;
    let mut frame = length.to_be_bytes().to_vec();
    stream.take(length.into()).read_to_end(&mut frame).await?;
    // After the length and the frame's type: the protocol versions, the cluster's ID and the sender.
    let header = postcard::from_bytes::<(u32, u32, &str, u32)>(frame.get(5..).unwrap_or_default());
    Ok((header.map_err(io::Error::other)?.3, frame))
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
        let first_frame = [0, 0, 0, 6, 0, 2, 4, 1, b'c', 1];
        dialer.write_all(&first_frame).await.unwrap();
        let (mut target, _) = listener.accept().await.unwrap();
        target.write_u8(2).await.unwrap();
        assert_eq!(dialer.read_u8().await.unwrap(), 2);
        assert!(tokio::time::timeout(5 * POLL_INTERVAL, target.read_u8()).await.is_err());
        proxy.block_links([]);
        let mut received = [0; 10];
        target.read_exact(&mut received).await.unwrap();
        assert_eq!(received, first_frame);
    }
}
