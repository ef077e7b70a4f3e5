//! Passes each command of the catalog to the module of its feature, and asserts the invariants.

use super::{Catalog, CatalogCommand, CatalogResult, RequestGuard};

impl Catalog {
    /// Panics if `command` breaks an invariant, so that no checkpoint or response has that state.
    pub fn apply(&mut self, index: u64, command: CatalogCommand) -> CatalogResult {
        let previous_counters = self.list_monotonic_counters();
        self.counters.index = index + self.counters.skipped_entry_count;
        let result = self.dispatch_command(index, command);
        let counters = self.list_monotonic_counters();
        for ((name, value), (_, previous)) in counters.into_iter().zip(previous_counters) {
            assert!(value >= previous, "entry {index} lowered {name} from {previous} to {value}");
        }
        assert_eq!(self.fork_ids.len(), self.forks.len(), "each fork has its own name");
        assert_eq!(self.branch_ids.len(), self.branches.len(), "each branch has its own name");
        result
    }

    fn list_monotonic_counters(&self) -> [(&'static str, u64); 5] {
        [
            ("index", self.counters.index),
            ("last_id", self.counters.last_id),
            ("clock_ms", self.counters.clock_ms),
            ("audit_sequence", self.counters.audit_sequence),
            ("map.version", self.map.version),
        ]
    }

    fn dispatch_command(&mut self, index: u64, command: CatalogCommand) -> CatalogResult {
        match command {
            // The cluster
            CatalogCommand::Bootstrap { cluster_uid, topology } => {
                if self.map.topology.shards.is_empty() {
                    let map = self.get_map_mut();
                    (map.cluster_uid, map.topology) = (cluster_uid, topology);
                    map.has_unique_id = map.supports(crate::Feature::UniqueClusterIds);
                }
            }
            CatalogCommand::RaiseProtocolVersion { version } => {
                if version > self.map.protocol_version {
                    self.exempt_topics_from_timestamp_limit(version);
                    self.get_map_mut().protocol_version = version;
                    self.convert_tombstones();
                    self.recount_quota_usages();
                }
            }
            CatalogCommand::Topology(command) => self.change_topology(command)?,
            CatalogCommand::Replay(command) => self.apply_replay_command(command)?,
            CatalogCommand::ObjectStore(command) => self.apply_store_command(command)?,

            // Forced recovery
            CatalogCommand::RewindShard { shard_id, end_offsets } => {
                return Ok(self.rewind_shard(shard_id, &end_offsets.into_iter().collect()));
            }
            CatalogCommand::RewindCheckedShard(rewind) => {
                return self.rewind_checked_shard(*rewind);
            }
            CatalogCommand::RecoverController { seen_index, map, time_ms } => {
                self.recover_controller(seen_index, map, time_ms)
            }
            CatalogCommand::SkipLostEntries { seen_index, map } => {
                self.skip_lost_entries(seen_index, map)
            }

            // Topics
            CatalogCommand::CreateTopic {
                name,
                partition_count,
                config,
                highest_term,
                created_at_ms,
                name_reuse,
            } => {
                return self.create_topic(
                    name,
                    name_reuse,
                    partition_count,
                    config,
                    highest_term,
                    created_at_ms,
                );
            }
            CatalogCommand::AlterTopic { topic_id, expected, config } => {
                self.alter_topic(topic_id, expected, config)?
            }
            CatalogCommand::AddPartitions {
                topic_id,
                partition_count,
                time_ms,
                expiry_time_ms,
            } => {
                let expiry_time_ms = expiry_time_ms.unwrap_or(time_ms);
                return self.add_partitions(topic_id, partition_count, (time_ms, expiry_time_ms));
            }
            CatalogCommand::Link(command) => return self.apply_link_command(command),
            CatalogCommand::Drop { name, expected_id } => {
                return self.drop_name(&name, expected_id);
            }
            CatalogCommand::DropForkTree { fork_id, scope } => {
                return self.drop_fork_tree(fork_id, &scope);
            }
            CatalogCommand::FinishTopicDeletion { topic_id, end_offset } => {
                self.finish_topic_deletion(topic_id, end_offset)
            }
            CatalogCommand::FinishForkClosure { fork_id, end_offset } => {
                self.finish_fork_closure(fork_id, end_offset)
            }
            CatalogCommand::AdvanceStarts { map_version, starts } => {
                self.delete_records(map_version, starts)?
            }
            CatalogCommand::ExpireRecords { configs, starts } => {
                self.expire_records(&configs, starts)?
            }
            CatalogCommand::SetBaseFences(changes) => self.set_base_fences(changes),

            // Forks
            CatalogCommand::CreateFork(fork) => return self.create_fork(*fork),
            CatalogCommand::ReserveEditLayer => return Ok(self.reserve_edit_layer()),
            CatalogCommand::StopForks => self.stop_forks(),
            CatalogCommand::FinishStop { stop_id } => self.finish_stop(stop_id),
            CatalogCommand::ShareFork { fork_id, added_users, removed_users } => {
                return self.share_fork(fork_id, &added_users, &removed_users);
            }
            CatalogCommand::AcceptFork { fork_id, user_id } => {
                return self.accept_fork(fork_id, user_id);
            }
            CatalogCommand::ChargeTails(usages) => {
                usages.into_iter().for_each(|(fork_id, usage)| self.charge_tails(fork_id, usage));
            }

            // Leases
            CatalogCommand::RenewForks { fork_ids, lease_ms } => {
                fork_ids.into_iter().for_each(|fork_id| self.renew_fork(fork_id, lease_ms));
            }
            CatalogCommand::ExtendLeases { fork_ids } => self.extend_leases(fork_ids),
            CatalogCommand::Tick { elapsed_ms, time_ms } => {
                self.advance_clock(elapsed_ms, u64::MAX, None, time_ms);
            }
            CatalogCommand::AdvanceClock {
                elapsed_ms,
                reported_ms,
                time_ms,
                stalled_ms,
                max_delay_ms,
            } => {
                self.counters.stalled_ms += stalled_ms;
                for name in self.advance_clock(elapsed_ms, reported_ms, max_delay_ms, time_ms) {
                    self.record_name(&RequestGuard::default(), &name);
                }
            }

            // Branches
            CatalogCommand::ChangeBranchPoints(change) => self.change_branch_points(*change),
            CatalogCommand::CreateBranch(branch) => return self.create_branch(*branch),
            CatalogCommand::CreatePrivateTopic { fork, partition_count } => {
                return self.create_private_topic(*fork, partition_count);
            }
            CatalogCommand::DropBranch { branch_id } => return self.drop_branch(branch_id),

            // Users
            CatalogCommand::CreateUser { settings, password_hash } => {
                return self.create_user(settings, password_hash);
            }
            CatalogCommand::AlterUser { settings, expected_version } => {
                return self.alter_user(settings, expected_version);
            }
            CatalogCommand::SetPassword { name, password_hash } => {
                return self.set_password(&name, password_hash);
            }
            CatalogCommand::DropUser { name } => return self.drop_user(&name),

            // Promotions
            CatalogCommand::StartPromotion { .. } => return Ok(self.counters.index),
            CatalogCommand::RecordPromotionStart(start) => return self.start_promotion(*start),
            CatalogCommand::FinishPromotionSearch { fork_id, record_count, has_conflict } => {
                self.finish_promotion_search(fork_id, record_count, has_conflict)
            }

            // Conditions and records of clients' requests
            CatalogCommand::WithForkPointBounds { bounds, mut command } => {
                self.raise_bounded_starts(&mut command, &bounds);
                return self.apply(index, *command);
            }
            CatalogCommand::Guarded { guard, command } => {
                return self.apply_guarded(index, guard, *command);
            }
            CatalogCommand::CloseRequest { guard, subject, outcome } => {
                return self.close_request(guard, subject, outcome);
            }
            CatalogCommand::Audited { event, request_digest, command } => {
                return self.apply_audited(index, *command, event, request_digest);
            }
            CatalogCommand::NoChange => {}
        }
        Ok(0)
    }
}
