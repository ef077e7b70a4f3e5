//! The shard service: this node's shard replicas, their retention, and the reclamation and repair of
//! their files. It is the local implementation of the log reader and appender.

mod activity;
mod appender;
mod collector;
mod directory_size;
mod disk_budget;
mod disk_forecast;
mod end_leases;
mod fetch;
mod files;
mod fork_stops;
mod group_offsets;
mod holdings;
mod machine;
mod metrics;
mod moves;
mod paging;
mod points;
mod promotion;
mod promotion_resources;
mod reader;
mod reclamation;
mod repair;
mod requests;
mod retention;
mod router;
mod segment_identity;
mod service;
mod shard_cache_reads;
mod shard_cache_requests;
mod space_recovery;
mod startup;
mod subscriptions;
mod summaries;
mod tail_meter;
mod tiering;
mod time_search;

pub use self::group_offsets::list_production_groups;
pub use self::holdings::measure_logs;
pub use self::machine::ShardMachine;
pub use self::metrics::register_shard_metrics;
pub use self::promotion::answer_promotion_query;
pub use self::repair::scrub_files;
pub use self::router::ShardRouter;
pub use self::service::ShardService;
pub use self::startup::ShardTasks;
