//! Finds the Raft host of a shard. Only this module knows how many hosts a node has: a closure that is
//! sent to a host may use only the shards for which the router returned that host.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use forklog_core::{NodeId, ShardId};
use forklog_replication::{
    DiskCredit, Host, HostOptions, HostStatistics, Impairment, PeerConnection, StatusTable,
};

use crate::files::ShardFiles;
use crate::machine::ShardMachine;

/// The methods that depend on its value match `[host]`, and so do not compile with another.
/// `journal/decisions/shard-router.md` lists what several hosts need.
const HOST_COUNT: usize = 1;

type ShardHost = Host<ShardMachine>;

#[derive(Clone)]
pub struct ShardRouter {
    hosts: [ShardHost; HOST_COUNT],
}

impl ShardRouter {
    pub(crate) async fn open(options: HostOptions, files: ShardFiles) -> io::Result<Self> {
        let host = Host::open(options, Arc::new(files)).await?;
        Ok(Self { hosts: [host] })
    }

    fn get_host_index(&self, shard_id: ShardId) -> usize {
        shard_id as usize % self.hosts.len()
    }

    /// The host that has this node's replica of `shard_id`, or would have it.
    pub fn host_for(&self, shard_id: ShardId) -> &ShardHost {
        &self.hosts[self.get_host_index(shard_id)]
    }

    pub fn iter_hosts(&self) -> impl Iterator<Item = &ShardHost> {
        self.hosts.iter()
    }

    /// Divides `items` among the hosts of their shards, as [`group_by_key`] does.
    pub(crate) fn group_by_host<T>(
        &self,
        items: Vec<T>,
        get_shard_id: fn(&T) -> ShardId,
    ) -> impl Iterator<Item = (&ShardHost, Vec<T>)> {
        group_by_key(items, move |item| self.get_host_index(get_shard_id(item)))
            .map(|(host_index, items)| (&self.hosts[host_index], items))
    }

    /// The status of all shard replicas of this node.
    pub fn get_status(&self) -> Arc<StatusTable> {
        let [host] = &self.hosts;
        host.get_status()
    }

    /// See [`HostStatistics::incarnation`].
    pub(crate) fn get_incarnation(&self) -> u64 {
        let [host] = &self.hosts;
        host.get_statistics().incarnation.load(Relaxed)
    }

    /// Serves an inbound connection of the shards' Raft channel.
    pub fn accept_link(&self, connection: PeerConnection) {
        let [host] = &self.hosts;
        host.accept_link(connection);
    }

    pub fn sum_statistic(&self, select_field: fn(&HostStatistics) -> &AtomicU64) -> u64 {
        self.iter_hosts().map(|host| select_field(host.get_statistics()).load(Relaxed)).sum()
    }

    /// Divides `byte_count` among the hosts. See [`HostStatistics::withheld_bytes`].
    pub fn set_withheld_bytes(&self, byte_count: u64) {
        for host in self.iter_hosts() {
            host.get_statistics()
                .withheld_bytes
                .store(byte_count / self.hosts.len() as u64, Relaxed);
        }
    }

    pub(crate) fn set_impairment(&self, impairment: Impairment, is_present: bool) {
        self.iter_hosts().for_each(|host| host.set_impairment(impairment, is_present));
    }

    pub(crate) fn set_disk_credit(&self, credit: DiskCredit) {
        let [host] = &self.hosts;
        host.set_disk_credit(credit);
    }

    pub fn set_cut_links(&self, peers: &[NodeId]) {
        self.iter_hosts().for_each(|host| host.set_cut_links(peers.to_vec()));
    }

    pub fn set_peer_addresses(&self, addresses: &BTreeMap<NodeId, String>) {
        self.iter_hosts().for_each(|host| host.set_peer_addresses(addresses.clone()));
    }

    pub fn start_shutdown(&self) {
        self.iter_hosts().for_each(Host::start_shutdown);
    }
}

/// Returns the groups in the order of their first items, and keeps the order within each. It allocates
/// nothing if all `items` have the same key.
fn group_by_key<T>(
    mut items: Vec<T>,
    get_key: impl Fn(&T) -> usize,
) -> impl Iterator<Item = (usize, Vec<T>)> {
    std::iter::from_fn(move || {
        let key = get_key(items.first()?);
        let remaining_items = items.extract_if(.., |item| get_key(item) != key).collect();
        Some((key, std::mem::replace(&mut items, remaining_items)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_keep_the_order_of_their_items() {
        let groups = Vec::from_iter(group_by_key(vec![5, 3, 8, 4, 0, 2], |item| item % 3));
        assert_eq!(groups, [(2, vec![5, 8, 2]), (0, vec![3, 0]), (1, vec![4])]);
        assert_eq!(group_by_key(Vec::new(), |&item| item).count(), 0);
    }

    #[test]
    fn a_single_group_reuses_the_allocation() {
        let items = vec![7, 1, 4];
        let address = items.as_ptr();
        let groups = Vec::from_iter(group_by_key(items, |item| item % 3));
        assert_eq!(groups, [(1, vec![7, 1, 4])]);
        assert_eq!(groups[0].1.as_ptr(), address);
    }
}
