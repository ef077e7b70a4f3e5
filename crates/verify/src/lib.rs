//! Tests a cluster from the outside: a workload records every request and reply in a
//! [`History`], and [`check_history`] compares that history with a reference model.

mod checker;
mod clock_offsets;
mod command;
pub mod history;
mod transaction_history;
mod workload;

pub use checker::{Promise, Report, Violation, check_history};
pub use clock_offsets::generate_clock_offsets_ms;
pub use command::{VerifyArguments, run_verify};
pub use history::History;
pub use workload::{
    Generator, LinkCutRecorder, LivenessError, OutcomeCounts, Progress, Workload, WorkloadOptions,
};
