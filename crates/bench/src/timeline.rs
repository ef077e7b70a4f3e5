//! The phases of a run. Every process derives the same ones from the workload.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseKind {
    Warmup,
    /// Measured, without agents.
    Control,
    /// Agents run and approach their steady state.
    Ramp,
    /// Measured, with agents.
    Agents,
    /// No task starts. Tasks that are still running at its end fail.
    Drain,
}

impl PhaseKind {
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Warmup => "Warming up",
            Self::Control => "Measuring production without agents",
            Self::Ramp => "Starting the agents",
            Self::Agents => "Measuring production with agents",
            Self::Drain => "Letting the agents' tasks finish",
        }
    }
}

/// Times are relative to the start of the run.
#[derive(Clone, Debug)]
pub struct Phase {
    pub kind: PhaseKind,
    pub span: Range<Duration>,
}

/// One period of agent activity.
#[derive(Clone, Debug)]
pub struct AgentPeriod {
    /// The ramp and the measured phase.
    pub arrivals: Range<Duration>,
    /// The end of the drain.
    pub deadline: Duration,
}

#[derive(Clone, Debug)]
pub struct Timeline {
    pub phases: Vec<Phase>,
    /// When the burst of creations starts, if there is one.
    pub burst_time: Option<Duration>,
    /// When the idle forks are dropped, if they are.
    pub drop_time: Option<Duration>,
}

impl Timeline {
    pub fn new(workload: &Workload) -> Self {
        let control = [(PhaseKind::Control, workload.get_control_s())];
        let agents = [
            (PhaseKind::Ramp, workload.ramp_s),
            (PhaseKind::Agents, workload.phase_s),
            (PhaseKind::Drain, workload.drain_s),
        ];
        let agents = if workload.agents > 0 { &agents[..] } else { &[] };
        let mut lengths = vec![(PhaseKind::Warmup, workload.warmup_s)];
        for repeat in 0..workload.repeats {
            let is_reversed = workload.alternate && repeat % 2 == 1;
            lengths
                .extend(if is_reversed { [agents, &control] } else { [&control, agents] }.concat());
        }
        let mut end = Duration::ZERO;
        let append_phase = |(kind, seconds)| {
            let start = end;
            end += Duration::from_secs_f64(seconds);
            Phase { kind, span: start..end }
        };
        let phases: Vec<_> = lengths.into_iter().map(append_phase).collect();
        let span =
            phases.iter().find(|phase| phase.kind == PhaseKind::Agents).map(|phase| &phase.span);
        let get_event_time =
            |thirds| span.map(|span| span.start + (span.end - span.start) * thirds / 3);
        let burst_time = get_event_time(1).filter(|_| workload.burst_forks > 0);
        let drop_time = get_event_time(2).filter(|_| workload.drop_idle_forks);
        Self { phases, burst_time, drop_time }
    }

    pub fn get_end(&self) -> Duration {
        self.phases.last().expect("a timeline has a warm-up").span.end
    }

    /// A time after the end belongs to the last phase.
    pub fn find_phase_index(&self, time: Duration) -> usize {
        self.phases.partition_point(|phase| phase.span.end <= time).min(self.phases.len() - 1)
    }

    pub fn list_agent_periods(&self) -> Vec<AgentPeriod> {
        let windows = self.phases.windows(3).filter(|window| window[1].kind == PhaseKind::Agents);
        let create_period = |window: &[Phase]| AgentPeriod {
            arrivals: window[0].span.start..window[1].span.end,
            deadline: window[2].span.end,
        };
        windows.map(create_period).collect()
    }
}

/// A monotonic clock whose zero is the start of the run.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    start: Instant,
    start_unix_ms: i64,
}

impl RunClock {
    /// A start in the past is moved to now.
    pub fn new(start_unix_ms: i64) -> Self {
        let delay_ms = (start_unix_ms - get_unix_time_ms()).max(0);
        Self { start: Instant::now() + Duration::from_millis(delay_ms as u64), start_unix_ms }
    }

    /// Returns zero before the start.
    pub fn get_time(&self) -> Duration {
        self.start.elapsed()
    }

    pub fn to_instant(self, time: Duration) -> Instant {
        self.start + time
    }

    pub fn to_unix_ms(self, time: Duration) -> i64 {
        self.start_unix_ms + time.as_millis() as i64
    }

    pub async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.to_instant(time).into()).await;
    }

    pub fn block_until(&self, time: Duration) {
        std::thread::sleep(self.to_instant(time).saturating_duration_since(Instant::now()));
    }
}

pub fn get_unix_time_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

#[cfg(test)]
mod tests {
    use super::PhaseKind::*;
    use super::*;
    use crate::workload::Profile;

    #[test]
    fn events_divide_the_agents_phase_into_thirds() {
        let defaults = Workload { control_s: 3.0, phase_s: 30.0, ..Profile::Small.get_workload() };
        let timeline = Timeline::new(&defaults);
        assert_eq!((timeline.burst_time, timeline.drop_time), (None, None));
        let timeline =
            Timeline::new(&Workload { burst_forks: 1, drop_idle_forks: true, ..defaults });
        let expected = [16, 26].map(|seconds| Some(Duration::from_secs(seconds)));
        assert_eq!([timeline.burst_time, timeline.drop_time], expected);
    }

    #[test]
    fn alternation_reverses_the_second_pair() {
        let workload = Workload { repeats: 2, alternate: true, ..Profile::Small.get_workload() };
        let timeline = Timeline::new(&workload);
        let kinds: Vec<_> = timeline.phases.iter().map(|phase| phase.kind).collect();
        assert_eq!(kinds, [Warmup, Control, Ramp, Agents, Drain, Ramp, Agents, Drain, Control]);
        let periods = timeline.list_agent_periods();
        assert_eq!(periods[0].deadline, periods[1].arrivals.start);
        assert_eq!(timeline.find_phase_index(timeline.phases[1].span.start), 1);
        assert_eq!(timeline.find_phase_index(Duration::MAX), 8);
    }
}
