//! Bounds on what clients may request. `docs/guide/consumer-groups.md` lists them.

use std::ops::RangeInclusive;

pub const SESSION_TIMEOUT_RANGE_MS: RangeInclusive<u32> = 1_000..=30 * 60 * 1_000;
/// Longer timeouts are clamped, not refused, because `max.poll.interval.ms` is often `i32::MAX`.
pub const MAX_REBALANCE_TIMEOUT_MS: u32 = 24 * 60 * 60 * 1_000;

/// Of a group ID, an instance ID, a protocol type or a protocol name.
pub const MAX_IDENTIFIER_BYTES: usize = 1_024;
/// The length to which a client ID is truncated before it is stored.
pub const MAX_CLIENT_ID_BYTES: usize = 255;
pub const MAX_PROTOCOLS_PER_MEMBER: usize = 32;
/// The protocol metadata of one member.
pub const MAX_MEMBER_METADATA_BYTES: usize = 1 << 20;
/// Includes members that have received an ID but have not joined with it yet.
pub const MAX_MEMBERS_PER_SCOPE: usize = 2_000;
/// Applies to the member records and to the assignments separately. Both go into one Raft entry.
pub const MAX_SCOPE_BYTES: usize = 4 << 20;
/// Of the topics that the members of a scope subscribe to under the consumer protocol.
pub const MAX_PARTITIONS_PER_SCOPE: usize = 200_000;
pub const MAX_PATTERN_BYTES: usize = 16 << 10;
pub const MAX_COMPILED_PATTERN_BYTES: usize = 1 << 20;
pub const MAX_OFFSET_METADATA_BYTES: usize = 4_096;
/// Bounds the state of a group whose pattern matches many short-lived topics.
pub const MAX_DELETED_TOPICS_PER_GROUP: usize = 1_024;
/// In one shard, in the groups of all agents and branches.
pub const MAX_DELETED_TOPICS_OF_AGENTS: usize = 1_024;

pub const MAX_SCOPES_PER_SHARD: usize = 20_000;
/// Only primary scopes are created above this count, so that forks cannot exhaust the limit.
pub const MAX_SCOPES_PER_SHARD_FOR_FORKS: usize = 10_000;

/// What the quota charges for a member, apart from its variable-length fields.
pub const MEMBER_BYTES: usize = 1024;
/// What it charges for a partition that a scope subscribes to under the consumer protocol.
pub const ASSIGNED_PARTITION_BYTES: usize = 64;
