//! Limits lower-class work by its measured effect on production.
//!
//! Once a second, all nodes pause that work for a *probe*. A [`LatencyMonitor`] takes the
//! tail latency of production during probes as the baseline, and a [`FeedbackLimit`] finds the most work
//! that keeps the tail between probes near it. A [`LinkLimit`] keeps the node's link free of loss.
//! A [`Pacer`] applies such limits, and a [`FairQueue`] decides whose work is next.
//!
//! Production only writes to monitors, which take no lock. So it never waits for a thread that runs
//! at idle priority.

mod fair_queue;
mod feedback;
mod keyed_semaphore;
mod link_limit;
mod monitor;
mod pacer;
mod replay_queue;

pub use fair_queue::{FairQueue, Turn};
pub use feedback::{FeedbackLimit, FeedbackOptions, IDLE_UTILIZATION};
pub use keyed_semaphore::KeyedSemaphore;
pub use link_limit::LinkLimit;
pub use monitor::{ActivityMonitor, LatencyMonitor, ProbeSchedule};
pub use pacer::Pacer;
pub use replay_queue::{QueueSample, Replay, ReplayQueue, ReplayTurn};
