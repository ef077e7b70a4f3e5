//! The last promotion that has started in each fork. With the shards' counts of promoted records, it
//! tells whether that promotion is partial, and it names the attempts that a final error must stop.

use std::collections::{BTreeMap, BTreeSet};

use forklog_api::{BRANCH_USER_PREFIX, CONFIG_ADMIN_NAME};
use forklog_encoding::wire_format;

use super::checkpoint::Key;
use super::{Catalog, CatalogError, CatalogResult};
use crate::{Placement, TopicId};

/// Of dropped forks. Their attempts can be in flight only for seconds.
const MAX_DROPPED_COUNT: usize = 4096;
const MAX_SENDER_COUNT: usize = 8;

/// For each partition whose pending records have transactions, the own offset after those records.
/// Each transaction lies wholly below these offsets, or wholly above them.
pub type TransactionEnds = BTreeMap<u32, i64>;

/// An attempt that is about to append.
#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct PromotionStart {
    pub fork_id: TopicId,
    pub sender_name: String,
    pub request_digest: Option<u64>,
    /// The fork's own records that are in the parent.
    pub promoted_record_count: i64,
    /// Those that are once the attempt has finished.
    pub final_record_count: i64,
    /// The number of earlier promotions of each partition that has any. Absent if no search of
    /// other partitions follows the appends.
    pub promotion_counts: Option<BTreeMap<u32, usize>>,
    /// If it is empty, the stored ends remain.
    #[tag(240)]
    pub transaction_ends: TransactionEnds,
    /// The last start's catalog index, if no attempt up to it can leave the stored ends partly reached.
    /// Other ends replace those only with this index.
    #[tag(241)]
    pub settled_index: Option<u64>,
    /// See [`StartedPromotion::has_conflict`].
    #[tag(242)]
    pub has_conflict: bool,
    /// See [`StartedPromotion::has_limited_ends`]. It applies only with `transaction_ends`.
    #[tag(462)]
    pub has_limited_ends: bool,
}

#[wire_format]
#[derive(Clone, Debug)]
pub struct StartedPromotion {
    pub fork_id: TopicId,
    pub placement: Placement,
    fork_name: String,
    request_digest: Option<u64>,
    /// The promoted records before its first attempt, and after its last.
    record_counts: (i64, i64),
    /// The latest principals that have started an attempt, with its catalog index, ascending.
    senders: Vec<(String, u64)>,
    /// [`PromotionStart::promotion_counts`] of the last attempt.
    pub promotion_counts: Option<BTreeMap<u32, usize>>,
    /// Whether the search that follows the last attempt's appends has not finished.
    pub is_search_pending: bool,
    /// Those of the last start that had any.
    #[tag(243)]
    pub transaction_ends: TransactionEnds,
    /// Whether a check has failed for records that entered the parent. Each repetition reports that.
    #[tag(244)]
    pub has_conflict: bool,
    /// Whether a request with `record_limits` has selected `transaction_ends`. It can have omitted
    /// earlier records, so the final count does not show when the fork reached those ends.
    #[tag(463)]
    pub has_limited_ends: bool,
}

impl StartedPromotion {
    /// Whether only some of its records are among the fork's `promoted_record_count`.
    pub fn is_partial(&self, promoted_record_count: i64) -> bool {
        (self.record_counts.0 + 1..self.record_counts.1).contains(&promoted_record_count)
    }

    /// The fork's promoted records before it.
    pub fn get_first_count(&self) -> i64 {
        self.record_counts.0
    }

    /// The fork's promoted records once it has finished.
    pub fn get_final_count(&self) -> i64 {
        self.record_counts.1
    }

    /// Whether an attempt of the request with `request_digest` has appended records.
    pub fn has_appended_for(&self, request_digest: u64, promoted_record_count: i64) -> bool {
        self.request_digest == Some(request_digest) && self.record_counts.0 < promoted_record_count
    }

    /// The catalog index of the last attempt of `sender_name`.
    pub fn find_start_index(&self, sender_name: &str) -> Option<u64> {
        self.senders.iter().find(|(name, _)| name == sender_name).map(|(_, index)| *index)
    }

    pub fn get_last_start_index(&self) -> u64 {
        self.senders.last().map_or(0, |(_, index)| *index)
    }

    /// The start of a further attempt for the same records.
    pub fn repeat_start(&self, sender_name: &str, request_digest: Option<u64>) -> PromotionStart {
        PromotionStart {
            fork_id: self.fork_id,
            sender_name: sender_name.into(),
            request_digest,
            promoted_record_count: self.record_counts.0,
            final_record_count: self.record_counts.1,
            promotion_counts: self.promotion_counts.clone(),
            transaction_ends: self.transaction_ends.clone(),
            settled_index: None,
            has_conflict: self.has_conflict,
            has_limited_ends: self.has_limited_ends,
        }
    }

    fn get_eviction_key(&self) -> (u64, TopicId) {
        (self.get_last_start_index(), self.fork_id)
    }
}

#[derive(Default)]
pub(super) struct StartedPromotions {
    by_fork: BTreeMap<TopicId, StartedPromotion>,
    /// (last start index, fork) of the dropped forks.
    dropped: BTreeSet<(u64, TopicId)>,
}

impl Catalog {
    pub fn get_started_promotion(&self, fork_id: TopicId) -> Option<&StartedPromotion> {
        self.promotions.by_fork.get(&fork_id)
    }

    /// Those of the live and the dropped forks named `fork_name`.
    pub fn list_started_promotions(&self, fork_name: &str) -> Vec<StartedPromotion> {
        let dropped_ids = self.promotions.dropped.iter().map(|(_, fork_id)| fork_id);
        let fork_ids = dropped_ids.chain(self.fork_ids.get(fork_name));
        let promotions = fork_ids.filter_map(|fork_id| self.get_started_promotion(*fork_id));
        promotions.filter(|promotion| promotion.fork_name == fork_name).cloned().collect()
    }

    /// The last attempts of `sender_name` after `after_index` that started before its credential
    /// last changed or ended, with their catalog indexes, ascending.
    pub fn list_revoked_promotions(
        &self,
        sender_name: &str,
        after_index: u64,
    ) -> Vec<(u64, StartedPromotion)> {
        let user_version = match sender_name {
            CONFIG_ADMIN_NAME => self.find_admin_login_event().map(|event| event.catalog_index),
            _ => self.map.users.get(sender_name).map(|user| user.version),
        };
        let user_version = user_version.unwrap_or(u64::MAX);
        let valid_branch = (sender_name.strip_prefix(BRANCH_USER_PREFIX))
            .and_then(|name| self.branches.get(self.branch_ids.get(name)?))
            .filter(|entry| {
                let owner_id = self.map.users.get(&entry.branch.owner).map(|owner| owner.id);
                entry.branch.owner_id.is_none() || entry.branch.owner_id == owner_id
            });
        let mut promotions =
            Vec::from_iter(self.promotions.by_fork.values().filter_map(|promotion| {
                let start_index = promotion.find_start_index(sender_name)?;
                // The forks of an earlier branch of that name have lower IDs.
                let is_revoked = start_index < user_version
                    && valid_branch.is_none_or(|entry| promotion.fork_id < entry.branch.id);
                (is_revoked && start_index > after_index).then(|| (start_index, promotion.clone()))
            }));
        promotions.sort_unstable_by_key(|(start_index, _)| *start_index);
        promotions
    }

    pub(super) fn start_promotion(&mut self, start: PromotionStart) -> CatalogResult {
        let PromotionStart { fork_id, sender_name, request_digest, promotion_counts, .. } = start;
        let fork = &self.forks.get(&fork_id).ok_or(CatalogError::NotFound)?.descriptor;
        let mut record_counts = (start.promoted_record_count, start.final_record_count);
        let (mut senders, mut transaction_ends) = (Vec::new(), start.transaction_ends);
        let mut has_limited_ends = start.has_limited_ends;
        if let Some(earlier) = self.promotions.by_fork.get(&fork_id)
            && !earlier.transaction_ends.is_empty()
        {
            if transaction_ends.is_empty() {
                transaction_ends = earlier.transaction_ends.clone();
                has_limited_ends = earlier.has_limited_ends;
            } else if transaction_ends == earlier.transaction_ends {
                has_limited_ends &= earlier.has_limited_ends;
            } else if start.settled_index != Some(earlier.get_last_start_index()) {
                return Err(CatalogError::Conflict);
            }
        }
        if let Some(earlier) = self.promotions.by_fork.remove(&fork_id) {
            // The attempt resumes the earlier promotion, or runs beside it.
            if record_counts.0 < earlier.record_counts.1 {
                let (first_count, final_count) = earlier.record_counts;
                record_counts = (first_count, final_count.max(record_counts.1));
            }
            senders = earlier.senders;
        }
        senders.retain(|(name, _)| *name != sender_name);
        senders.push((sender_name, self.counters.index));
        senders.drain(..senders.len().saturating_sub(MAX_SENDER_COUNT));
        let (placement, fork_name) = (fork.placement, fork.name.clone());
        self.insert_promotion(StartedPromotion {
            fork_id,
            placement,
            fork_name,
            request_digest,
            record_counts,
            senders,
            is_search_pending: promotion_counts.is_some(),
            promotion_counts,
            transaction_ends,
            has_conflict: start.has_conflict,
            has_limited_ends,
        });
        self.dirty_keys.insert(Key::Promotion(fork_id));
        Ok(self.counters.index)
    }

    pub(super) fn finish_promotion_search(
        &mut self,
        fork_id: TopicId,
        record_count: i64,
        has_conflict: bool,
    ) {
        if let Some(promotion) = self.promotions.by_fork.get_mut(&fork_id)
            && promotion.record_counts.1 <= record_count
        {
            promotion.is_search_pending = false;
            promotion.has_conflict |= has_conflict;
            self.dirty_keys.insert(Key::Promotion(fork_id));
        }
    }

    pub(super) fn insert_promotion(&mut self, promotion: StartedPromotion) {
        if !self.forks.contains_key(&promotion.fork_id) {
            self.promotions.dropped.insert(promotion.get_eviction_key());
        }
        self.promotions.by_fork.insert(promotion.fork_id, promotion);
    }

    /// Keeps the promotion of the dropped fork `fork_id`, in place of the oldest such one.
    pub(super) fn retire_promotion(&mut self, fork_id: TopicId) {
        let StartedPromotions { by_fork, dropped } = &mut self.promotions;
        dropped.extend(by_fork.get(&fork_id).map(StartedPromotion::get_eviction_key));
        if dropped.len() > MAX_DROPPED_COUNT
            && let Some((_, oldest_id)) = dropped.pop_first()
        {
            by_fork.remove(&oldest_id);
            self.dirty_keys.insert(Key::Promotion(oldest_id));
        }
    }
}
