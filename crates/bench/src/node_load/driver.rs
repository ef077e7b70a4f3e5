//! A program that generates the load with another Kafka client. "Drivers" in
//! `benchmarks/README.md` describes the lines that it reads and writes.

use std::fmt::Write;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::consumer::UNTIMED_MIN_BYTES;
use super::layout::LoadedPartition;
use super::report::LoadResults;
use super::{DRAIN_TIMEOUT, LoadPlan};
use crate::record::select_compression;
use crate::shipment::BODIES;

pub struct Driver {
    process: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Driver {
    /// Returns once the program has connected its clients.
    pub async fn start(
        program: &str,
        arguments: &[String],
        plan: &LoadPlan,
    ) -> anyhow::Result<Self> {
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().with_context(|| format!("cannot start {program}"))?;
        let mut input = process.stdin.take().expect("the input is piped");
        let mut output =
            BufReader::new(process.stdout.take().expect("the output is piped")).lines();
        let text = format_plan(plan)?;
        let (_, line) = tokio::try_join!(input.write_all(text.as_bytes()), output.next_line())
            .with_context(|| format!("cannot send the plan to {program}"))?;
        let line = line.with_context(|| format!("{program} ended before it was ready"))?;
        ensure!(line == "ready", "expected \"ready\" from {program}, but received {line:?}");
        Ok(Self { process, input, output })
    }

    pub fn get_pid(&self) -> anyhow::Result<u32> {
        self.process.id().context("the driver has ended")
    }

    /// Leaves the ended process unreaped, so that its CPU time stays readable.
    pub async fn run(&mut self) -> anyhow::Result<LoadResults> {
        self.input.write_all(b"start\n").await.context("cannot start the driver's load")?;
        let mut results = LoadResults::default();
        while let Some(line) = self.output.next_line().await? {
            add_result(&mut results, &line)
                .with_context(|| format!("the driver printed {line:?}"))?;
        }
        Ok(results)
    }

    pub async fn check_exit_status(mut self) -> anyhow::Result<()> {
        let status = self.process.wait().await?;
        ensure!(status.success(), "the driver failed ({status})");
        Ok(())
    }
}

fn format_plan(plan: &LoadPlan) -> Result<String, std::fmt::Error> {
    let LoadPlan { bootstrap_servers, topic, workload, layout, phase } = plan;
    let [start_ns, end_ns, deadline_ns] =
        [phase.start, phase.end, phase.end + DRAIN_TIMEOUT].map(|time| time.as_nanos());
    let seed = workload.seed as i64;
    let mut text =
        format!("run {bootstrap_servers} {topic} {start_ns} {end_ns} {deadline_ns} {seed}\n");
    for index in 0..workload.producers {
        let codec = format!("{:?}", select_compression(index, workload.compressed_share));
        writeln!(text, "producer {}", codec.to_lowercase())?;
    }
    for LoadedPartition { id, is_measured, session_count, .. } in &layout.partitions {
        let min_bytes = if *is_measured { 1 } else { UNTIMED_MIN_BYTES };
        writeln!(text, "partition {id} {is_measured} {session_count} {min_bytes}")?;
    }
    for key in &layout.keys {
        writeln!(text, "key {} {:e}", key.partition_index, key.records_per_s)?;
    }
    BODIES.iter().try_for_each(|body| writeln!(text, "body {body}"))?;
    Ok(text + "connect\n")
}

fn add_result(results: &mut LoadResults, line: &str) -> anyhow::Result<()> {
    let (histogram, microseconds, count) = match Vec::from_iter(line.split(' '))[..] {
        ["checked", count] => {
            results.checked_count = count.parse()?;
            return Ok(());
        }
        ["delivery", value, count] => (&mut results.delivery, value, count),
        ["acknowledgement", value, count] => (&mut results.acknowledgement, value, count),
        ["scheduling_delay", value, count] => (&mut results.scheduling_delay, value, count),
        _ => bail!("it is not a result"),
    };
    histogram
        .record_many(Duration::from_micros(microseconds.parse::<u32>()?.into()), count.parse()?);
    Ok(())
}
