//! Runs the shipped server as a whole cluster on [`forklog_simenv`], under the workload and the
//! checker of [`forklog_verify`], while it injects faults. See `docs/internals/simulator.md`.

mod cluster;
mod nemesis;
mod node;
mod object_store;
mod run;
mod settings;
mod trace;

pub use cluster::{Cluster, RECOVERY_TIMEOUT, wait_until};
pub use nemesis::{
    DataLossFault, Fault, LongFault, MembershipFault, Nemesis, NetworkFault, NodeFault, ReplayFault,
};
pub use node::Node;
pub use object_store::OBJECT_STORE_URL;
pub use run::{RunOptions, RunSummary, run_seed};
pub use settings::{ClusterSettings, FaultSettings};
pub use trace::enable_tracing;
