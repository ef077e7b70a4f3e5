//! Which production producers run in this process, and which write to the partitions that it reads.

use anyhow::ensure;

use super::SendLogs;
use crate::checker::SendLog;
use crate::exchange::{Channel, exchange_messages};
use crate::plan::{Plan, Share};
use crate::workload::{ProducerScope, Workload};

#[derive(Clone, Debug)]
pub struct ProducerSet {
    /// Of this process's producers, among all of the run.
    pub local_ids: Vec<u32>,
    /// The `Source::Producer` index of each of `local_ids`.
    pub local_sources: Vec<u32>,
    /// The producers that write to each partition that this process reads.
    pub writer_count: u32,
    /// To which the local producers write, in ascending order.
    pub partitions: Vec<u32>,
}

impl ProducerSet {
    pub fn new(workload: &Workload, share: Share) -> anyhow::Result<Self> {
        let local_ids: Vec<_> = share.select_items(workload.producers.max(share.count)).collect();
        if workload.producer_scope == ProducerScope::Process {
            let blocks = share.select_items(workload.get_block_count());
            let partitions =
                blocks.flat_map(|block| workload.get_block_partitions(block)).collect();
            let writer_count = local_ids.len() as u32;
            let local_sources = (0..writer_count).collect();
            return Ok(Self { local_ids, local_sources, writer_count, partitions });
        }
        ensure!(
            workload.producers >= share.count,
            "--producers must be at least the number of production processes, {}, but is {}",
            share.count,
            workload.producers
        );
        Ok(Self {
            local_sources: local_ids.clone(),
            local_ids,
            writer_count: workload.producers,
            partitions: (0..workload.partitions).collect(),
        })
    }

    /// Takes the logs of the local producers, and returns those of all writers, by source index.
    pub async fn collect_send_logs(
        &self,
        plan: &Plan,
        local_logs: SendLogs,
    ) -> anyhow::Result<SendLogs> {
        if plan.workload.producer_scope == ProducerScope::Process {
            return Ok(local_logs);
        }
        let mut messages = Vec::new();
        for (partition, logs) in local_logs {
            let sources = self.local_sources.iter().zip(logs);
            messages.extend(sources.map(|(source, log)| (partition, *source as usize, log)));
        }
        let writer_count = self.writer_count as usize;
        let total_count = self.partitions.len() * writer_count;
        let mut logs = SendLogs::new();
        for (partition, source, log) in
            exchange_messages(plan, Channel::SendLogs, messages, total_count).await?
        {
            ensure!(source < writer_count, "the machines differ in --producers");
            logs.entry(partition).or_insert_with(|| vec![SendLog::default(); writer_count])
                [source] = log;
        }
        Ok(logs)
    }
}
