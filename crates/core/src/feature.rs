//! Feature gates: what a cluster may do only once all its nodes speak a protocol version.

macro_rules! define_features {
    ($($(#[$meta:meta])* $name:ident since $version:literal,)*) => {
        /// Check one with [`ClusterMap::supports`](crate::catalog::ClusterMap::supports).
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Feature {
            $($(#[$meta])* $name,)*
        }

        impl Feature {
            /// The protocol version that introduced it.
            pub const fn get_version(self) -> u32 {
                match self {
                    $(Self::$name => $version,)*
                }
            }
        }
    };
}

// Gates up to version 5 only decide how stored maps are decoded and stored entries are applied.
define_features! {
    /// The map has replay nodes and an object store.
    ReplayNodes since 4,
    /// Each owner's audit events have their own stream.
    AuditShares since 5,
    /// A request that is older than the request history is refused.
    EvictionChecks since 5,
    /// A fork stores its first ancestor.
    FirstAncestors since 5,
    /// A drop updates the forks that follow the dropped one.
    FollowerUpdates since 5,
    /// The map lists the controller's leaders.
    MapLineage since 5,
    /// Usage is counted by account, and a drop does not refund tails that are still read.
    QuotaAccounts since 5,
    /// A change of a fork's shares removes those of dropped users.
    ShareRemoval since 5,
    /// Drops leave tombstones, and ID allocation avoids equal epochs.
    Tombstones since 5,

    /// A node's report has its HTTP address.
    ReportedHttpAddresses since 6,
    /// A topic stores which configs were set to their defaults.
    ExplicitDefaults since 6,
    /// A committed offset can have a retention below the default.
    ShortOffsetRetention since 6,
    /// `forklog restore`, `cluster confirm-disks` and `cluster move-store`.
    Restores since 6,
    /// Stalls and crashes delay the expiry of a fork by a bounded time.
    BoundedExpiryDelay since 6,
    /// Objects can hold compressed blocks.
    CompressedObjects since 6,
    /// The catalog records branch points.
    BranchPoints since 6,
    /// Forks with edits, reruns, and the request `AppendToShard`.
    EditedForks since 6,
    /// Nodes answer `ReduceRecords`, for content diffs and queries.
    Analyses since 6,
    /// The shard command `AppendOnce`.
    KeyedAppends since 6,
    /// A leader checks only a promotion's `record_limits`, and can skip conflicts.
    PromotionScopes since 6,
    /// Topics limit how far a timestamp can be ahead of the present.
    TimestampLimits since 6,
    /// Forks keep their ancestors through drops, a tree can be dropped, and a creation checks the
    /// owner's access to the root topic.
    ForkTrees since 6,
    /// A leader answers `GetReadIndex`, so followers serve fetches.
    FollowerReads since 6,
    /// A node can show several broker IDs to a producer.
    BrokerAliases since 6,
    /// A coordinator reads the topic IDs of OffsetCommit and OffsetFetch.
    OffsetTopicIds since 6,
    /// Every node reports the problems of its clients on request.
    NodeHealth since 6,
    /// Nodes report their latencies, and the map lists the slow ones.
    SlowNodes since 6,
    /// A log with very many producers archives the idle ones.
    ProducerArchive since 6,
    /// Every node reports its busiest partitions and principals on request.
    ThroughputReports since 6,
    /// A producer's recent batches have the range of their timestamps.
    BatchTimestamps since 6,
    /// Topics have the config `partitioner`.
    PartitionerConfig since 6,
    /// Linked topics, whose logs have gap batches.
    Links since 6,
    /// A shard holds more idempotency keys while the nodes report memory for them.
    KeyOverflow since 6,
    RetiredNames since 6,
    /// A connection's earlier request never makes its later one late, and nodes exchange catalog
    /// indexes and monotonic times.
    RequestOrder since 6,
    /// Topics store Kafka's configs as text. Those enable `LogAppendTime` and compaction.
    KafkaConfigs since 6,
    /// A shard can pass partitions and consumer groups to a new one.
    ShardSplits since 6,
    /// A large topic has consecutive partitions in each shard.
    PartitionBlocks since 6,
    /// `AddPartitions` has its own time for the expiry of earlier partition counts.
    PartitionCountExpiry since 6,
    /// Kafka's transactions.
    Transactions since 6,

    /// A leader tells whether a fork can have gained records since a promotion was sent.
    PromotionAge since 7,
    /// A restore clears the replay nodes' addresses, and the map names the UID of the last claim.
    RestoreIsolation since 7,
    /// A node's object status has production's failed reads.
    ObjectReadErrors since 7,
    /// A restore or a forced recovery raises the epochs of topics, and shards record their ends.
    TruncationEpochs since 7,
    /// A new cluster has its first UID in Kafka's cluster ID.
    UniqueClusterIds since 7,
    /// A forced recovery repeats a split whose import the child's survivor lacks.
    ReopenedSplits since 7,
    /// A link marks absent group offsets and confirms transactions, and its reports have `ReadDetails`.
    LinkReadDetails since 7,
    /// A coordinator records refused batches and earlier aborts, and fences the producers of evicted IDs.
    TransactionGuards since 7,
    /// A log records the sequences that a batch has skipped, and a stamped batch's own timestamps.
    ProducerBounds since 7,
    /// An idempotency key cannot serve both an append to one partition and one to several.
    ExclusiveKeyScopes since 7,
    /// Each producer ID has the cluster's tag.
    TaggedProducerIds since 7,
    /// A shard stores the highest epoch of its groups' members.
    EpochFloors since 7,
    /// A group's offset shows whether a reset or a restore has set it.
    ResetMarks since 7,
    /// Copied offsets and branch points have the offsets' metadata, and a rerun's groups start every
    /// other partition at its first record.
    CompleteCopiedOffsets since 7,
    /// A descriptor names each cut producer once, and a fork observes only its own partitions.
    WideTransactionForks since 7,
    /// A shard records that a promotion has finished its transactions after a conflict.
    RecordedOverwrites since 7,
    /// The catalog stores the ends of a started promotion's transactions, and its late conflict.
    StoredPromotionEnds since 7,
    /// A promotion's check counts the pending offsets that have no record.
    PendingHoleCounts since 7,
    /// A base has the highest timestamp of the records that it replaces.
    BaseTimestamps since 7,
    /// A descriptor lists the open transactions whose first records the fork does not inherit.
    ExcludedTransactions since 7,
    /// A descriptor has the time up to which its topic had deleted records.
    InheritedTrimTimes since 7,
    /// The catalog refuses a rerun whose input a trim has passed, also without a copied offset.
    RetainedRerunInputs since 7,
    /// The end of a continuous fork comes with the number of its promoted offsets.
    PromotedOffsetCounts since 7,
    /// A base's fence does not refuse a fork that has only inserted records.
    UnfencedInsertions since 7,
    /// A running group starts a recreated topic at its first record.
    RecreatedTopicOffsets since 7,
    /// A change of a topic's configs aborts its compaction passes.
    PassAborts since 7,
    /// A split that does not fit moves nothing, and a child imports the bounds that its parent froze.
    AbandonedSplits since 7,
    /// A shard with more than `max_split_tails` tails is not split.
    SplitSizeChecks since 7,
    /// A child's leader announces its split to the nodes while the controller does not record it.
    AnnouncedSplits since 7,
    /// The object command `ReplaceManifest`.
    RepackedManifests since 7,
    /// A node's report has its saturated links and its replicas that cannot write.
    BottleneckReports since 7,
    /// A node that has lost its map grants leases again once it has had one, without the controller.
    LeaseConfirmedMaps since 7,
}
