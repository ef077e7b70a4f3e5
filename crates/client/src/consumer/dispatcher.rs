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
        let (cursors, metadata) = tokio::select! {
            biased;
            Some(cursor) = failures.recv() => {
                router.add_item(&cursor.partition.topic.clone(), cursor, true);
                continue;
            }
            lookup = router.wait_for_lookup() => lookup,
        };
        let mut cursors_by_leader = BTreeMap::<i32, Vec<Cursor>>::new();
        for cursor in cursors {
            match metadata.clone().and_then(|topic| topic.get_leader(cursor.partition.partition)) {
                Ok(leader) => cursors_by_leader.entry(leader).or_default().push(cursor),
                Err(error) if error.is_retriable() && !error.is_unknown_topic() => {
                    router.add_item(&cursor.partition.topic.clone(), cursor, true);
                }
                Err(error) => cursor.report_error(error),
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
