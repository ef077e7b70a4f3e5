//! The production load of one process: open-loop producers, and consumer groups.

mod arrivals;
mod group;
mod producer_set;
mod senders;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use tokio::sync::watch;

use group::GroupReader;
use producer_set::ProducerSet;
use senders::Senders;

use crate::checker::{DeliveryChecker, SendLog};
use crate::measurements::Recorder;
use crate::plan::{Plan, Share};
use crate::timeline::RunClock;

/// By partition, then by producer index.
type SendLogs = BTreeMap<u32, Vec<SendLog>>;

pub struct ProductionLoad {
    plan: Plan,
    producers: Arc<ProducerSet>,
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
        let producers = Arc::new(ProducerSet::new(workload, share)?);
        let senders = Senders::connect(&plan, &producers, recorder.clone()).await?;
        let groups = blocks.flat_map(|block| (0..workload.fan_out).map(move |copy| (block, copy)));
        let joins =
            groups.map(|(block, copy)| GroupReader::join(&plan, block, copy, producers.clone()));
        let groups = try_join_all(joins).await?;
        Ok(Self { plan, producers, senders, groups, recorder })
    }

    pub async fn run(self, clock: RunClock) -> anyhow::Result<()> {
        let Self { plan, producers, senders, groups, recorder } = self;
        let (log_sender, log_receiver) = watch::channel(None);
        let start_reader = |group: GroupReader| {
            tokio::spawn(group.read_records(clock, recorder.clone(), log_receiver.clone()))
        };
        let readers: Vec<_> = groups.into_iter().map(start_reader).collect();
        let local_logs = senders.send_records(clock).await?;
        let send_logs = Arc::new(producers.collect_send_logs(&plan, local_logs).await?);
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
