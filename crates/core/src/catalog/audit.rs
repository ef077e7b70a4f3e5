//! The audit log. An event is applied with its change, so neither exists without the other.

use std::collections::BTreeMap;

use forklog_api::{AuditEvent, BRANCH_USER_PREFIX};
use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::checkpoint::Key;
use crate::{Feature, compute_digest, encode};

/// A checkpoint writes each page that changed.
const PAGE_SIZE: usize = 8 << 10;
/// For each [`AuditStream`].
const MAX_PAGE_COUNT: u64 = 1024;
/// One owner needs 32 periods to fill a stream.
const SHARE_BYTES: usize = 256 << 10;
const SHARE_PERIOD_MS: i64 = 3_600_000;

/// Each is limited separately, so that a burst of forks cannot push out a change of a user.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AuditStream {
    ForksAndBranches = 0,
    Administration = 1,
    /// The events of forks and branches beyond their owner's share.
    Bursts = 2,
}

/// The bytes that each owner has added to [`AuditStream::ForksAndBranches`] in one period.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AuditShares {
    period: i64,
    /// By a hash of the name, since names are unlimited without authentication.
    used_bytes: BTreeMap<u16, usize>,
}

/// The stream, and the page's index in it.
pub(super) type AuditPageKey = (AuditStream, u64);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct AuditPage {
    last_sequence: u64,
    /// Encoded events, one after another.
    events: Vec<u8>,
}

pub(super) type AuditPages = BTreeMap<AuditPageKey, AuditPage>;

impl AuditPage {
    fn iter_events(&self) -> impl Iterator<Item = AuditEvent> {
        let mut rest = &self.events[..];
        std::iter::from_fn(move || {
            let event;
            (event, rest) = forklog_encoding::decode_prefix(rest).ok()?;
            Some(event)
        })
    }
}

impl Catalog {
    /// The user or client whose share the events of `principal` use.
    pub(super) fn get_audit_owner(&self, principal: &str) -> String {
        let branch =
            principal.strip_prefix(BRANCH_USER_PREFIX).and_then(|name| self.get_branch(name));
        branch.map_or(principal, |entry| &entry.branch.owner).to_owned()
    }

    /// Returns false if the share of `owner` is used up at `time_ms`.
    fn charge_audit_share(&mut self, owner: &str, time_ms: i64, byte_count: usize) -> bool {
        if !self.map.supports(Feature::AuditShares) {
            return true;
        }
        let (shares, period) = (&mut self.audit_shares, time_ms / SHARE_PERIOD_MS);
        // Nodes' times can alternate around the end of a period, and one can be far ahead.
        if period > shares.period || period < shares.period - 1 {
            *shares = AuditShares { period, used_bytes: BTreeMap::new() };
        }
        let owner_hash = u64::from_le_bytes(compute_digest(&owner)) as u16;
        let used_bytes = shares.used_bytes.entry(owner_hash).or_default();
        if *used_bytes >= SHARE_BYTES {
            return false;
        }
        *used_bytes += byte_count;
        self.dirty_keys.insert(Key::AuditShares);
        true
    }

    /// For an event that the cluster itself causes.
    pub(super) fn append_audit_event(&mut self, event: AuditEvent) {
        self.append_owned_audit_event(event, "");
    }

    /// Assigns `event.sequence`.
    pub(super) fn append_owned_audit_event(&mut self, mut event: AuditEvent, owner: &str) {
        self.counters.audit_sequence += 1;
        event.sequence = self.counters.audit_sequence;
        let bytes = encode(&event);
        let stream = if !matches!(event.action.split_once('.'), Some(("fork" | "branch", _))) {
            AuditStream::Administration
        } else if self.charge_audit_share(owner, event.time_ms, bytes.len()) {
            AuditStream::ForksAndBranches
        } else {
            AuditStream::Bursts
        };
        let last_page = self.audit_pages.range((stream, 0)..=(stream, u64::MAX)).next_back();
        let index = last_page.map_or(0, |((_, index), page)| {
            index + u64::from(page.events.len() + bytes.len() > PAGE_SIZE)
        });
        let page = self.audit_pages.entry((stream, index)).or_default();
        page.events.reserve_exact(PAGE_SIZE.saturating_sub(page.events.len()));
        page.events.extend_from_slice(&bytes);
        page.last_sequence = event.sequence;
        self.dirty_keys.insert(Key::AuditPage((stream, index)));
        if let Some(oldest) = index.checked_sub(MAX_PAGE_COUNT)
            && self.audit_pages.remove(&(stream, oldest)).is_some()
        {
            self.dirty_keys.insert(Key::AuditPage((stream, oldest)));
        }
    }

    /// The first `limit` retained events after `after_sequence`, in order.
    pub fn list_audit_events(&self, after_sequence: u64, limit: usize) -> Vec<AuditEvent> {
        let mut events = Vec::new();
        for stream in
            [AuditStream::ForksAndBranches, AuditStream::Administration, AuditStream::Bursts]
        {
            let pages =
                self.audit_pages.range((stream, 0)..=(stream, u64::MAX)).map(|(_, page)| page);
            let recent = pages
                .filter(|page| page.last_sequence > after_sequence)
                .flat_map(AuditPage::iter_events);
            events.extend(recent.filter(|event| event.sequence > after_sequence).take(limit));
        }
        events.sort_by_key(|event| event.sequence);
        events.truncate(limit);
        events
    }
}
