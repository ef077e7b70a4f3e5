//! `forklog topic drop` and `forklog fork drop`.

use anyhow::{Context, ensure};
use forklog_api::{FORK_PARENT, execute_admin};
use forklog_client::Client;
use futures::future::try_join_all;
use serde_json::json;

use crate::output::Output;
use crate::progress::Progress;

/// The requests that a drop of many names has in flight.
const DROP_BATCH_SIZE: usize = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TopicKind {
    Topic,
    Fork,
}

impl TopicKind {
    fn get_noun(self) -> &'static str {
        match self {
            Self::Topic => "topic",
            Self::Fork => "fork",
        }
    }
}

async fn check_kind(client: &Client, name: &str, expected: TopicKind) -> anyhow::Result<()> {
    let parent = client.describe_config(name, FORK_PARENT).await;
    let kind = match parent.with_context(|| format!("cannot drop {name}"))? {
        Some(_) => TopicKind::Fork,
        None => TopicKind::Topic,
    };
    let (noun, expected_noun) = (kind.get_noun(), expected.get_noun());
    ensure!(
        kind == expected,
        "{name} is a {noun}, not a {expected_noun}; `forklog {noun} drop` drops it"
    );
    Ok(())
}

/// Returns the distinct `names`, if all have `expected_kind`.
async fn check_names(
    client: &Client,
    mut names: Vec<String>,
    expected_kind: TopicKind,
) -> anyhow::Result<Vec<String>> {
    names.sort();
    names.dedup();
    let progress = Progress::start("names checked", Some(names.len() as u64));
    for batch in names.chunks(DROP_BATCH_SIZE) {
        try_join_all(batch.iter().map(|name| check_kind(client, name, expected_kind))).await?;
        progress.add_items(batch.len());
    }
    Ok(names)
}

pub async fn drop_fork_trees(
    client: &Client,
    names: Vec<String>,
    output: &mut Output,
) -> anyhow::Result<()> {
    let names = check_names(client, names, TopicKind::Fork).await?;
    // One name can be in the tree of another, so the newest fork goes first.
    let mut ordered_names = Vec::new();
    for name in &names {
        let id = match names.len() {
            1 => 0,
            _ => execute_admin!(client, DescribeFork { name: name.clone() })?.summary.id,
        };
        ordered_names.push((std::cmp::Reverse(id), name));
    }
    ordered_names.sort();
    let progress = Progress::start("trees dropped", Some(names.len() as u64));
    let mut fork_count = 0;
    for (_, name) in ordered_names {
        fork_count += execute_admin!(client, DropForkTree { name: name.clone() })
            .with_context(|| format!("cannot drop {name} ({fork_count} forks dropped)"))?;
        progress.add_items(1);
    }
    drop(progress);
    output.print_result(&json!({"dropped": names, "fork_count": fork_count}), || {
        format!("Dropped {} and all descendants: {fork_count} in total.", names.join(", "))
    })
}

/// Kafka's `DeleteTopics` takes both kinds, so a mistyped `fork drop` could drop a production topic.
/// Nothing is dropped unless every name has `expected_kind`.
pub async fn drop_topics(
    client: &Client,
    names: Vec<String>,
    expected_kind: TopicKind,
    output: &mut Output,
) -> anyhow::Result<()> {
    let names = check_names(client, names, expected_kind).await?;
    let noun = expected_kind.get_noun();
    let progress = Progress::start("dropped", Some(names.len() as u64));
    let mut dropped_count = 0;
    for batch in names.chunks(DROP_BATCH_SIZE) {
        let results = client.delete_topics(batch).await;
        dropped_count += results.iter().filter(|result| result.is_ok()).count();
        for (name, result) in batch.iter().zip(results) {
            result.with_context(|| {
                format!("cannot drop {name} ({dropped_count} of {} dropped)", names.len())
            })?;
        }
        progress.add_items(batch.len());
    }
    drop(progress);
    output.print_result(&json!({"dropped": names}), || {
        names.iter().map(|name| format!("Dropped {noun} {name}.\n")).collect()
    })
}
