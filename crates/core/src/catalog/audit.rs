//! The audit log. An event is applied with its change, so neither exists without the other.

use std::collections::BTreeMap;

use forklog_api::AuditEvent;
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::checkpoint::Key;
use crate::encode;

/// A checkpoint writes each page that changed.
const PAGE_SIZE: usize = 8 << 10;
/// For each [`AuditStream`].
const MAX_PAGE_COUNT: u64 = 1024;

/// Each is limited separately, so that a burst of forks cannot push out a change of a user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum AuditStream {
    ForksAndBranches,
    Administration,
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
            (event, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(event)
        })
    }
}

impl Catalog {
    /// Assigns `event.sequence`.
    pub(super) fn append_audit_event(&mut self, mut event: AuditEvent) {
        self.counters.audit_sequence += 1;
        event.sequence = self.counters.audit_sequence;
        let stream = match event.action.split_once('.') {
            Some(("fork" | "branch", _)) => AuditStream::ForksAndBranches,
            _ => AuditStream::Administration,
        };
        let bytes = encode(&event);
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
        for stream in [AuditStream::ForksAndBranches, AuditStream::Administration] {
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
