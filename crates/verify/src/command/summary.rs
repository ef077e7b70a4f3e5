//! The result of a run, or of checking one history file.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;

use super::faults::Fault;
use crate::{History, Progress, Report, check_history};

const PRINTED_VIOLATION_COUNT: usize = 10;

#[derive(Serialize)]
pub struct Summary {
    pub seed: Option<u64>,
    /// `None` once the file is deleted.
    pub history: Option<PathBuf>,
    pub faults: Vec<Fault>,
    #[serde(flatten)]
    pub progress: Progress,
    #[serde(flatten)]
    pub report: Report,
    /// Node exits and failures to recover.
    pub errors: Vec<String>,
}

impl Summary {
    pub fn check_file(path: &Path) -> anyhow::Result<Self> {
        let read_history = || History::read_json_lines(BufReader::new(File::open(path)?));
        let history = read_history().with_context(|| format!("cannot read {}", path.display()))?;
        let report = check_history(&history);
        let mut errors = Vec::new();
        if report.checked_record_count == 0 {
            errors.push("the history has no successful read of a record".into());
        }
        let progress = Progress::from_history(&history);
        Ok(Self {
            seed: None,
            history: Some(path.into()),
            faults: Vec::new(),
            progress,
            report,
            errors,
        })
    }

    pub fn is_success(&self) -> bool {
        self.report.violations.is_empty() && self.errors.is_empty()
    }
}

/// Prints the summaries, as one JSON line each or as text, and fails unless all are successful.
pub fn report_summaries(summaries: &[Summary], is_json: bool) -> anyhow::Result<()> {
    for summary in summaries {
        if is_json {
            println!("{}", serde_json::to_string(summary)?);
        } else {
            print!("{summary}");
        }
    }
    let violation_count: usize =
        summaries.iter().map(|summary| summary.report.violations.len()).sum();
    let error_count: usize = summaries.iter().map(|summary| summary.errors.len()).sum();
    ensure!(
        summaries.iter().all(Summary::is_success),
        "verification failed (violations: {violation_count}, other errors: {error_count})"
    );
    Ok(())
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, history, faults, progress, report, errors } = self;
        writeln!(formatter, "{:18}{:>10}{:>10}{:>10}", "Operation", "ok", "refused", "unknown")?;
        for (kind, counts) in &progress.operations {
            writeln!(
                formatter,
                "{kind:18}{:10}{:10}{:10}",
                counts.ok, counts.refused, counts.unknown
            )?;
        }
        writeln!(formatter)?;
        if let Some(seed) = seed {
            let mut counts_by_kind = BTreeMap::new();
            faults.iter().for_each(|fault| *counts_by_kind.entry(fault.kind).or_insert(0) += 1);
            writeln!(formatter, "Seed                {seed}")?;
            writeln!(formatter, "Faults              {} {counts_by_kind:?}", faults.len())?;
        }
        if let Some(history) = history {
            writeln!(formatter, "History             {}", history.display())?;
        }
        writeln!(formatter, "Longest append gap  {} ms", progress.longest_append_gap_ms)?;
        writeln!(
            formatter,
            "Checked             {} records read from {} logs; {} operations were ambiguous",
            report.checked_record_count, report.checked_log_count, report.ambiguous_operation_count
        )?;
        writeln!(formatter, "Violations          {}", report.violations.len())?;
        for violation in report.violations.iter().take(PRINTED_VIOLATION_COUNT) {
            writeln!(formatter, "\n{violation}")?;
        }
        errors.iter().try_for_each(|error| writeln!(formatter, "\nError: {error}"))
    }
}
