//! Passes each partition's cursor to the fetcher of its leader.

use std::collections::BTreeMap;

use tokio::sync::mpsc;

use super::fetcher::Fetcher;
use super::{ConsumerConfig, Cursor};
use crate::Client;
use crate::client::Router;

pub(super) async fn dispatch_cursors(client: Client, config: ConsumerConfig, cursors: Vec<Cursor>) {
    let mut router = Router::new(client.clone());
    for cursor in cursors {
        router.add_item(&cursor.partition.topic.clone(), cursor, false);
    }
    let (failure_sender, mut failures) = mpsc::unbounded_channel::<Cursor>();
    let mut fetchers = BTreeMap::new();
    loop {
        let mut cursors_by_leader = BTreeMap::<i32, Vec<Cursor>>::new();
        let mut failed_cursors = Vec::new();
        tokio::select! {
            biased;
            _ = failures.recv_many(&mut failed_cursors, usize::MAX) => {}
            (cursors, metadata) = router.wait_for_lookup() => for cursor in cursors {
                let partition = cursor.partition.partition;
                let is_awaited = config.waits_for_partitions
                    && metadata.as_ref().is_ok_and(|topic| topic.get_partition(partition).is_err());
                match metadata.clone().and_then(|topic| topic.get_leader(partition)) {
                    Ok(leader) => cursors_by_leader.entry(leader).or_default().push(cursor),
                    Err(error) if is_awaited || error.is_retriable() && !error.is_unknown_topic() => {
                        failed_cursors.push(cursor);
                    }
                    Err(error) => cursor.report_error(error),
                }
            },
        }
        for mut cursor in failed_cursors {
            match cursor.leader_hint.take_leader() {
                Some(leader) => cursors_by_leader.entry(leader).or_default().push(cursor),
                None => router.add_item(&cursor.partition.topic.clone(), cursor, true),
            }
        }
        for (leader, cursors) in cursors_by_leader {
            let progress = &cursors[0].progress;
            let (inbox, _task) = fetchers.entry(leader).or_insert_with(|| {
                Fetcher::start(&client, &config, leader, progress.clone(), failure_sender.clone())
            });
            _ = inbox.send(cursors);
        }
    }
}
