//! The bytes of the commands that the WALs in `tests/formats` lack. Every release must decode them.

use std::sync::Arc;

use forklog_core::catalog::{CatalogCommand, ClusterMap};
use forklog_core::shard::ShardCommand;
use forklog_core::{LogId, encode};
use forklog_groups::GroupCommand;

#[test]
fn shard_commands_keep_their_encoding() {
    assert_eq!(encode(&ShardCommand::CloseTopic { topic_id: 7 })[..], [3, 7]);
    let command = ShardCommand::ExpireProducers { topic_ids: vec![7], before_ms: 9 };
    assert_eq!(encode(&command)[..], [6, 1, 7, 18]);
    let command = ShardCommand::Group { time_ms: 9, command: GroupCommand::ExpireGroups };
    assert_eq!(encode(&command)[..], [2, 18, 4]);
}

#[test]
fn catalog_commands_keep_their_encoding() {
    let map = Arc::new(ClusterMap::default());
    let command = CatalogCommand::Bootstrap { cluster_uid: 7, topology: map.topology.clone() };
    assert_eq!(encode(&command), [&[0, 7], &encode(&map.topology)[..]].concat());
    let command = CatalogCommand::SkipLostEntries { seen_index: 7, map: map.clone() };
    assert_eq!(encode(&command), [&[2, 7], &encode(&map)[..]].concat());
    let end_offsets = vec![(LogId { owner_id: 7, partition: 8 }, 9)];
    let command = CatalogCommand::RewindShard { shard_id: 5, end_offsets };
    assert_eq!(encode(&command)[..], [3, 5, 1, 7, 8, 18]);
    assert_eq!(encode(&CatalogCommand::RaiseProtocolVersion { version: 5 })[..], [7, 5]);
}
