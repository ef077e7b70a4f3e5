//! How nodes learn about each other and call each other: the cluster map, gossip, liveness and the
//! peer protocol. None of it needs the controller.

mod calls;
mod catalog_changes;
mod catalog_index;
mod clock;
mod cluster;
mod directory_guards;
mod error;
mod gossip;
mod handover;
mod identity;
mod liveness;
mod lookup_history;
mod map;
mod map_enforcement;
mod map_freshness;
mod map_lease;
mod metadata_history;
mod metrics;
mod node_files;
mod owner_reads;
mod peer_verification;
mod peers;
mod probes;
mod process_time;
mod producer_history;
pub mod protocol;
mod remote_events;
mod reports;
mod round_queue;
mod routes;
mod split_size;
mod status;
mod tasks;
mod topology;
mod traffic_class;
mod transactions;
mod upgrade;
mod users;
mod view;
mod view_updates;
mod whole_transactions;

pub use self::catalog_changes::{change_topology, commit_change, commit_command};
pub use self::cluster::{Cluster, LocalNode};
pub use self::directory_guards::{
    BACKUP_MANIFEST_SUFFIX, INCOMPLETE_RESTORE_FILE_NAME, SUPERSEDED_FILE_NAME,
    check_directory_is_usable, lock_data_directory, mark_as_superseded,
};
pub use self::error::{
    RequestError, Result, convert_batch_error, create_expired_error, create_stopped_error,
};
pub use self::identity::Identity;
pub use self::lookup_history::LookupKey;
pub use self::map::{
    accept_announced_split, announce_split, publish_map, wait_for_map, wait_for_map_everywhere,
    wait_for_map_on_replay_nodes,
};
pub use self::map_enforcement::{enforce_map, find_side_without_map, list_nodes_without_map};
pub use self::map_freshness::{FreshMap, Freshness, create_unconfirmed_map_error};
pub use self::map_lease::renew_replay_map_lease;
pub use self::metadata_history::MetadataSlot;
pub use self::metrics::{Label, escape_label_value, register_cluster_metrics, register_constants};
pub use self::node_files::{
    AUTHENTICATION_FILE_NAME, CLUSTER_UID_FILE_NAME, DirectoryOwner, OWNER_FILE_NAME,
    check_directory_owner, read_stored_map, set_stored_map_unconfirmed, store_cluster_uid,
    store_map,
};
pub use self::peer_verification::{PeerVerification, describe_duplicate};
pub use self::peers::get_pool;
pub use self::process_time::{PeerClockReadings, ProcessTime};
pub use self::producer_history::{ProducerEvent, ProducerKey};
pub use self::reports::create_node_report;
pub use self::routes::{BrokerEntry, ClientRoutes};
pub use self::split_size::check_split_size;
pub use self::status::{describe_cluster, query_replica_health};
pub use self::topology::{find_group_shard, is_only_node, list_peer_addresses};
pub use self::traffic_class::TrafficClass;
pub use self::transactions::{find_participant_shard, get_transaction_error_code};
pub use self::upgrade::{check_protocol_version, raise_protocol_version};
pub use self::users::get_role_of_client_id;
pub use self::view::{ClusterView, DiskReport, LedShard, NodeReport};
pub use self::view_updates::{handle_disconnection, handle_report};
pub use self::whole_transactions::{ObservedLogs, TransactionObserver};
