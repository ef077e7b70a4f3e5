//! Computes how long the uses of a fork guarantee that it exists.

use std::ops::Range;

use super::get_minimum_duration_ns;
use super::names::{Incarnation, shows_presence};
use super::timeline::Timeline;
use crate::history::Request;

fn is_use(request: &Request) -> bool {
    matches!(
        request,
        Request::Append { .. }
            | Request::Read { .. }
            | Request::Search { .. }
            | Request::GetStartOffset { .. }
            | Request::GetEndOffset { .. }
            | Request::CommitOffset { .. }
            | Request::FetchOffset { .. }
    )
}

/// A creation and each successful use guarantee a whole lease. So does each failed attempt of a
/// continuous use that reached a node: it got a reply, or it ran during one of `link_cuts`, which
/// affect no client.
pub fn compute_lease_ends<'a>(
    incarnation: &Incarnation<'a>,
    link_cuts: &[Range<u64>],
) -> Timeline<'a, u64> {
    let Some(specification) = incarnation.get_fork_specification() else {
        return Timeline::new([]);
    };
    let lease_ns = get_minimum_duration_ns(specification.lease_ms);
    let mut uses = Vec::from_iter(incarnation.get_all_operations());
    uses.retain(|operation| is_use(&operation.request));
    uses.sort_by_key(|operation| operation.completed_ns);
    let mut end_ns = incarnation.creation.invoked_ns.saturating_add(lease_ns);
    let mut samples = vec![(0, end_ns, incarnation.creation)];
    for operation in uses {
        let is_during = |cut: &Range<u64>| {
            cut.contains(&operation.invoked_ns) && cut.contains(&operation.completed_ns)
        };
        let has_reply =
            operation.outcome.get_failure().is_some_and(|item| item.error_code.is_some());
        let has_reached_node = has_reply || link_cuts.iter().any(is_during);
        if !(operation.outcome.is_ok() || operation.context.is_continuous_use && has_reached_node) {
            continue;
        }
        if shows_presence(operation) || operation.completed_ns < end_ns {
            end_ns = end_ns.max(operation.invoked_ns.saturating_add(lease_ns));
            samples.push((operation.completed_ns, end_ns, operation));
        }
    }
    Timeline::new(samples)
}
