//! A bounded set of the digests of retired names.
//!
//! Each owner appends to pages of its own, so a checkpoint writes only the latest pages, and an owner
//! that fills the set loses its own oldest ones. In memory, an index by digest replaces their contents.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_encoding::wire_format;
use forklog_env::HashMap;

use crate::encode;

const HOUR_MS: u64 = 3_600_000;
/// Equal to the retention of a group's offsets.
const RETIREMENT_HOURS: u64 = 7 * 24;
/// More than 500 drops a minute add in [`RETIREMENT_HOURS`]. Each takes 12 bytes of the index.
const MAX_NAME_COUNT: usize = 6_000_000;
const NAMES_PER_PAGE: usize = 512;
/// A page and its owner take the memory of about this many names.
const PAGE_COST: usize = 32;

pub(super) type Digest = [u8; 8];
pub(super) type PageId = u32;

/// Names that one owner has retired in one hour of the catalog's clock.
#[wire_format]
pub(super) struct Page {
    hour: u64,
    owner: Digest,
    name_count: usize,
    /// Emptied once a checkpoint has the page and the owner has a later one.
    names: Vec<Digest>,
}

impl Page {
    fn is_expired(&self, clock_ms: u64) -> bool {
        self.hour + RETIREMENT_HOURS < clock_ms / HOUR_MS
    }
}

#[derive(Default)]
struct Account {
    page_ids: BTreeSet<PageId>,
    /// The number of its names, plus [`PAGE_COST`] for each page.
    cost: usize,
}

#[derive(Default)]
pub(super) struct RetiredNames<const MAX_COST: usize = MAX_NAME_COUNT> {
    pub last_page_id: PageId,
    pages: BTreeMap<PageId, Page>,
    dirty_page_ids: BTreeSet<PageId>,
    /// By owner.
    accounts: BTreeMap<Digest, Account>,
    /// (cost, owner)
    costs: BTreeSet<(usize, Digest)>,
    total_cost: usize,
    /// By [`get_bucket_key`]. The entries of removed pages stay until their bucket is full.
    buckets: HashMap<u16, Vec<(Digest, PageId)>>,
}

fn get_bucket_key(name: Digest) -> u16 {
    u16::from_le_bytes([name[0], name[1]])
}

impl<const MAX_COST: usize> RetiredNames<MAX_COST> {
    fn iter_pages(&self, name: Digest) -> impl Iterator<Item = &Page> {
        let entries = self.buckets.get(&get_bucket_key(name)).into_iter().flatten();
        entries.filter(move |entry| entry.0 == name).filter_map(|entry| self.pages.get(&entry.1))
    }

    /// The owners for which `name` is retired at `clock_ms`.
    pub fn iter_owners(&self, name: Digest, clock_ms: u64) -> impl Iterator<Item = Digest> {
        self.iter_pages(name).filter(move |page| !page.is_expired(clock_ms)).map(|page| page.owner)
    }

    pub fn retire_name(&mut self, name: Digest, owner: Digest, clock_ms: u64) {
        let hour = clock_ms / HOUR_MS;
        if self.iter_pages(name).any(|page| (page.owner, page.hour) == (owner, hour)) {
            return;
        }
        while let Some(page_id) = self.find_removable_page(clock_ms) {
            self.remove_page(page_id);
        }
        let page_id = self.open_page(owner, hour);
        let page = self.pages.get_mut(&page_id).expect("the page is open");
        page.names.push(name);
        page.name_count += 1;
        self.dirty_page_ids.insert(page_id);
        self.add_to_index(name, page_id);
        self.change_cost(owner, 1);
    }

    /// The oldest page if it has expired, or else that of the largest owner if the set is full.
    fn find_removable_page(&self, clock_ms: u64) -> Option<PageId> {
        let (&oldest_id, oldest_page) = self.pages.first_key_value()?;
        if oldest_page.is_expired(clock_ms) {
            return Some(oldest_id);
        }
        let (_, owner) = self.costs.last().filter(|_| self.total_cost >= MAX_COST)?;
        self.accounts[owner].page_ids.first().copied()
    }

    fn find_last_page_id(&self, owner: Digest) -> Option<PageId> {
        self.accounts.get(&owner)?.page_ids.last().copied()
    }

    /// Returns a page that takes another name.
    fn open_page(&mut self, owner: Digest, hour: u64) -> PageId {
        if let Some(page_id) = self.find_last_page_id(owner) {
            let page = &self.pages[&page_id];
            if page.hour == hour && page.name_count < NAMES_PER_PAGE {
                return page_id;
            }
        }
        self.last_page_id += 1;
        self.insert_page(self.last_page_id, Page { owner, hour, name_count: 0, names: Vec::new() });
        self.last_page_id
    }

    pub fn insert_page(&mut self, page_id: PageId, page: Page) {
        page.names.iter().for_each(|&name| self.add_to_index(name, page_id));
        let previous_id = self.find_last_page_id(page.owner);
        self.accounts.entry(page.owner).or_default().page_ids.insert(page_id);
        self.change_cost(page.owner, (PAGE_COST + page.name_count) as isize);
        self.pages.insert(page_id, page);
        if let Some(previous_id) = previous_id {
            // A checkpoint's pages are not in the order of their IDs.
            self.release_names(previous_id.min(page_id));
        }
    }

    fn remove_page(&mut self, page_id: PageId) {
        let page = self.pages.remove(&page_id).expect("the page exists");
        self.accounts.entry(page.owner).or_default().page_ids.remove(&page_id);
        self.change_cost(page.owner, -((PAGE_COST + page.name_count) as isize));
        self.dirty_page_ids.insert(page_id);
    }

    /// Frees the contents of a page that no checkpoint will write again.
    fn release_names(&mut self, page_id: PageId) {
        if let Some(page) = self.pages.get_mut(&page_id)
            && !self.dirty_page_ids.contains(&page_id)
            && self.accounts[&page.owner].page_ids.last() != Some(&page_id)
        {
            page.names = Vec::new();
        }
    }

    fn add_to_index(&mut self, name: Digest, page_id: PageId) {
        let bucket = self.buckets.entry(get_bucket_key(name)).or_default();
        if bucket.len() == bucket.capacity() {
            bucket.retain(|(_, id)| *id == page_id || self.pages.contains_key(id));
            // Doubling would waste up to half of the memory.
            bucket.reserve_exact(1 + bucket.len() / 4);
        }
        bucket.push((name, page_id));
    }

    fn change_cost(&mut self, owner: Digest, difference: isize) {
        let cost = &mut self.accounts.entry(owner).or_default().cost;
        self.costs.remove(&(*cost, owner));
        *cost = cost.strict_add_signed(difference);
        self.total_cost = self.total_cost.strict_add_signed(difference);
        match *cost {
            0 => _ = self.accounts.remove(&owner),
            cost => _ = self.costs.insert((cost, owner)),
        }
    }

    /// Makes [`Self::take_changes`] return all pages. The index has the names that they have released.
    pub fn mark_all_changed(&mut self) {
        let released = self.pages.iter().filter(|(_, page)| page.names.is_empty());
        let released_ids = BTreeSet::from_iter(released.map(|(page_id, _)| *page_id));
        let entries = self.buckets.values().flatten();
        for (name, page_id) in entries.filter(|(_, page_id)| released_ids.contains(page_id)) {
            self.pages.get_mut(page_id).expect("the page was just listed").names.push(*name);
        }
        self.dirty_page_ids.extend(self.pages.keys());
    }

    /// Encodes the pages that have changed since the last call. A removed one has `None`.
    pub fn take_changes(&mut self) -> BTreeMap<PageId, Option<Bytes>> {
        let page_ids = std::mem::take(&mut self.dirty_page_ids);
        let take_change = |page_id| {
            let value = self.pages.get(&page_id).map(encode);
            self.release_names(page_id);
            (page_id, value)
        };
        page_ids.into_iter().map(take_change).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{compute_digest, decode};

    const MAX_COST: usize = 8 * NAMES_PER_PAGE;
    type SmallSet = RetiredNames<MAX_COST>;

    fn retire_number(names: &mut SmallSet, number: u64, owner: u8, clock_ms: u64) {
        names.retire_name(compute_digest(&number), [owner; 8], clock_ms);
    }

    #[test]
    fn complete_checkpoint_has_the_names_that_pages_have_released() {
        let (mut names, mut restored) = (SmallSet::default(), SmallSet::default());
        let numbers = 0..3 * NAMES_PER_PAGE as u64;
        numbers.clone().for_each(|number| retire_number(&mut names, number, 1, 0));
        names.take_changes();
        names.mark_all_changed();
        for (page_id, value) in names.take_changes() {
            restored.insert_page(page_id, decode(&value.unwrap()).unwrap());
        }
        assert!(numbers.into_iter().all(|number| is_retired(&restored, number, 0)));
    }

    fn is_retired(names: &SmallSet, number: u64, clock_ms: u64) -> bool {
        names.iter_owners(compute_digest(&number), clock_ms).next().is_some()
    }

    #[test]
    fn name_is_retired_for_seven_days_after_its_last_drop() {
        let (mut names, week_ms) = (SmallSet::default(), RETIREMENT_HOURS * HOUR_MS);
        retire_number(&mut names, 1, 1, HOUR_MS - 1);
        retire_number(&mut names, 2, 1, 0);
        retire_number(&mut names, 2, 1, HOUR_MS);
        assert!(is_retired(&names, 1, HOUR_MS - 1 + week_ms));
        assert_eq!(
            [1, 2].map(|number| is_retired(&names, number, HOUR_MS + week_ms)),
            [false, true]
        );
        retire_number(&mut names, 3, 1, 2 * week_ms);
        assert_eq!(names.total_cost, PAGE_COST + 1);
    }

    #[test]
    fn owner_that_fills_the_set_loses_only_its_own_oldest_names() {
        let mut names = SmallSet::default();
        (0..1000).for_each(|number| retire_number(&mut names, number, 1, 0));
        (1000..50_000).for_each(|number| retire_number(&mut names, number, 2, 0));
        assert!((0..1000).chain(48_000..50_000).all(|number| is_retired(&names, number, 0)));
        assert!((1000..45_000).chain(50_000..60_000).all(|number| !is_retired(&names, number, 0)));
        assert!(names.total_cost <= MAX_COST + PAGE_COST);
    }

    #[test]
    fn checkpoint_has_only_the_changed_page() {
        let mut names = SmallSet::default();
        (0..2000).for_each(|number| retire_number(&mut names, number, 1, 0));
        names.take_changes();
        assert_eq!(names.pages.values().filter(|page| !page.names.is_empty()).count(), 1);
        retire_number(&mut names, 0, 1, 0);
        assert_eq!(names.take_changes().len(), 0);
        retire_number(&mut names, 2000, 1, 0);
        assert_eq!(names.take_changes().len(), 1);
    }

    #[test]
    fn restored_set_continues_like_the_original() {
        let (mut original, mut restored) = <(SmallSet, SmallSet)>::default();
        let mut checkpoint = BTreeMap::new();
        for step in 0..30_000 {
            let (number, owner, clock_ms) = (step * 7 % 9001, (step % 7 / 3) as u8, step * 2000);
            retire_number(&mut original, number, owner, clock_ms);
            retire_number(&mut restored, number, owner, clock_ms);
            let [expected, actual] =
                [&original, &restored].map(|names| is_retired(names, step % 9001, clock_ms));
            assert_eq!(actual, expected);
            if step % 997 == 0 {
                let changes = restored.take_changes();
                assert_eq!(changes, original.take_changes());
                checkpoint.extend(changes);
                restored = SmallSet { last_page_id: restored.last_page_id, ..Default::default() };
                for (&page_id, value) in checkpoint.iter().rev() {
                    if let Some(value) = value {
                        restored.insert_page(page_id, decode(value).unwrap());
                    }
                }
            }
        }
    }
}
