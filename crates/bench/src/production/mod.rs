//! The production load of one process: open-loop producers, and consumer groups on their partitions.

mod arrivals;
mod group;
mod senders;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use tokio::sync::watch;

use group::GroupReader;
use senders::Senders;

use crate::checker::{DeliveryChecker, SendLog};
use crate::measurements::Recorder;
use crate::plan::{Plan, Share};
use crate::timeline::RunClock;

/// By partition, then by producer index.
type SendLogs = BTreeMap<u32, Vec<SendLog>>;

pub struct ProductionLoad {
    senders: Senders,
    groups: Vec<GroupReader>,
    recorder: Arc<Recorder>,
}

impl ProductionLoad {
    /// Returns once every group has its assignment.
    pub async fn prepare(
        plan: Plan,
        share: Share,
        recorder: Arc<Recorder>,
    ) -> anyhow::Result<Self> {
        let workload = &plan.workload;
        let blocks = share.select_items(workload.get_block_count());
        let partitions = blocks.clone().flat_map(|block| workload.get_block_partitions(block));
        let senders = Senders::connect(&plan, share, partitions, recorder.clone()).await?;
        let groups = blocks.flat_map(|block| (0..workload.fan_out).map(move |copy| (block, copy)));
        let producer_count = senders.get_producer_count();
        let joins =
            groups.map(|(block, copy)| GroupReader::join(&plan, block, copy, producer_count));
        Ok(Self { senders, groups: try_join_all(joins).await?, recorder })
    }

    pub async fn run(self, clock: RunClock) -> anyhow::Result<()> {
        let Self { senders, groups, recorder } = self;
        let (log_sender, log_receiver) = watch::channel(None);
        let start_reader = |group: GroupReader| {
            tokio::spawn(group.read_records(clock, recorder.clone(), log_receiver.clone()))
        };
        let readers: Vec<_> = groups.into_iter().map(start_reader).collect();
        let send_logs = Arc::new(senders.send_records(clock).await?);
        log_sender.send_replace(Some(send_logs.clone()));

        let mut first_checkers = BTreeMap::<u32, DeliveryChecker>::new();
        for (partition, checker) in try_join_all(readers).await?.into_iter().flatten() {
            let first = first_checkers.entry(partition).or_insert_with(|| checker.clone());
            let completeness = checker.check_completeness(&send_logs[&partition]);
            if let Err(violation) = completeness.and(checker.check_agreement(first)) {
                recorder.lock().violations.add(format_args!("partition {partition}: {violation}"));
            }
        }
        Ok(())
    }
}
