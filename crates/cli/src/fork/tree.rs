//! Arranges forks under their parents.

use std::collections::{BTreeMap, HashMap, HashSet};

use forklog_api::ForkSummary;
use serde::Serialize;

/// Deeper entries are not indented further, so that the output stays linear in the fork count.
const MAX_INDENTED_LEVEL: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    Topic,
    Fork,
    /// A dropped fork that has live children. Its parent is unknown, so it is shown under its topic.
    DroppedFork,
}

/// A tree is a list in depth-first order, because JSON parsers limit nesting.
#[derive(Debug, Serialize)]
pub struct TreeEntry<'a> {
    pub name: &'a str,
    pub kind: EntryKind,
    /// The entry's parent is the nearest earlier entry of a lower level. The top level is 0.
    pub level: usize,
    pub fork: Option<&'a ForkSummary>,
    #[serde(skip)]
    is_last_child: bool,
    /// `None` for a topic, whose children are found by name.
    #[serde(skip)]
    fork_id: Option<u64>,
}

impl<'a> TreeEntry<'a> {
    fn new(name: &'a str, kind: EntryKind, fork_id: Option<u64>) -> Self {
        Self { name, kind, level: 0, fork: None, is_last_child: true, fork_id }
    }

    fn from_fork(fork: &'a ForkSummary) -> Self {
        Self { fork: Some(fork), ..Self::new(&fork.name, EntryKind::Fork, Some(fork.id)) }
    }
}

/// Returns the trees of all root topics, or the tree under the topic or fork `top_name`.
pub fn build_tree<'a>(forks: &'a [ForkSummary], top_name: Option<&'a str>) -> Vec<TreeEntry<'a>> {
    let mut listed_ids: HashSet<u64> = forks.iter().map(|fork| fork.id).collect();
    let mut children_by_topic: BTreeMap<&str, Vec<TreeEntry>> = BTreeMap::new();
    let mut children_by_fork: HashMap<u64, Vec<TreeEntry>> = HashMap::new();
    for fork in forks {
        let topic_children = children_by_topic.entry(&fork.root_topic).or_default();
        if fork.depth <= 1 {
            topic_children.push(TreeEntry::from_fork(fork));
            continue;
        }
        if listed_ids.insert(fork.parent_id) {
            let parent_id = Some(fork.parent_id);
            topic_children.push(TreeEntry::new(
                &fork.parent_name,
                EntryKind::DroppedFork,
                parent_id,
            ));
        }
        children_by_fork.entry(fork.parent_id).or_default().push(TreeEntry::from_fork(fork));
    }

    let create_topic_entry = |name| TreeEntry::new(name, EntryKind::Topic, None);
    let mut stack = match top_name {
        None => children_by_topic.keys().rev().copied().map(create_topic_entry).collect(),
        Some(name) => {
            let fork = forks.iter().find(|fork| fork.name == name);
            vec![fork.map_or_else(|| create_topic_entry(name), TreeEntry::from_fork)]
        }
    };
    let mut entries = Vec::new();
    while let Some(entry) = stack.pop() {
        let children = match entry.fork_id {
            Some(fork_id) => children_by_fork.remove(&fork_id),
            None => children_by_topic.remove(entry.name),
        };
        for (index, child) in children.into_iter().flatten().rev().enumerate() {
            stack.push(TreeEntry { level: entry.level + 1, is_last_child: index == 0, ..child });
        }
        entries.push(entry);
    }
    entries
}

pub fn format_tree(entries: &[TreeEntry]) -> String {
    let mut text = String::new();
    let mut ancestor_prefixes = Vec::new();
    for entry in entries {
        if entry.level > 0 {
            ancestor_prefixes.truncate(entry.level - 1);
            text.extend(ancestor_prefixes.iter().copied().take(MAX_INDENTED_LEVEL - 1));
            text += if entry.is_last_child { "└─ " } else { "├─ " };
            ancestor_prefixes.push(if entry.is_last_child { "   " } else { "│  " });
        }
        text += entry.name;
        if entry.kind == EntryKind::DroppedFork {
            text += " (dropped)";
        }
        if let Some(fork) = entry.fork.filter(|_| entry.level > MAX_INDENTED_LEVEL) {
            text += &format!(" (depth {}, parent {})", fork.depth, fork.parent_name);
        }
        text.push('\n');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_fork(id: u64, parent_id: u64, depth: u32) -> ForkSummary {
        ForkSummary {
            name: format!("fork-{id}"),
            id,
            parent_name: format!("fork-{parent_id}"),
            parent_id,
            root_topic: "orders".into(),
            depth,
            ..Default::default()
        }
    }

    #[test]
    fn shows_children_of_a_dropped_fork_apart_from_the_fork_that_reused_its_name() {
        let reused = ForkSummary { name: "fork-2".into(), ..create_fork(9, 0, 1) };
        let forks = [create_fork(1, 0, 1), reused, create_fork(3, 2, 2), create_fork(4, 1, 2)];
        let expected = "\
orders
├─ fork-1
│  └─ fork-4
├─ fork-2
└─ fork-2 (dropped)
   └─ fork-3
";
        assert_eq!(format_tree(&build_tree(&forks, None)), expected);
        assert_eq!(format_tree(&build_tree(&forks, Some("fork-1"))), "fork-1\n└─ fork-4\n");
    }

    #[test]
    fn bounds_the_line_length_of_a_wide_and_deep_tree() {
        let forks: Vec<_> = (1..=30_000)
            .map(|id| create_fork(id, (id - 1).min(999), id.min(1000) as u32))
            .collect();
        let text = format_tree(&build_tree(&forks, None));
        assert_eq!(text.lines().count(), 30_001);
        assert!(text.lines().all(|line| line.chars().count() < 100));
        assert!(text.ends_with("└─ fork-30000 (depth 1000, parent fork-999)\n"));
    }
}
