//! The ID of a static member tells when it was issued, so that a new coordinator can tell the process
//! that was replaced from its successor.

/// A shard ID, its term, and a count of joins. A split moves a group to a higher shard ID.
pub type JoinOrder = (u32, u64, u64);

const ENCODED_LENGTH: usize = 2 * (size_of::<u32>() + 2 * size_of::<u64>());

pub fn format_static_prefix(instance_id: &str, (shard_id, term, count): JoinOrder) -> String {
    format!("{instance_id}-{shard_id:08x}{term:016x}{count:016x}")
}

/// False if either ID is of release 0.4, and so has no order.
pub(super) fn is_issued_before(instance_id: &str, member_id: &str, other_id: &str) -> bool {
    let [order, other_order] = [member_id, other_id].map(|id| {
        let (order, _) = id.strip_prefix(instance_id)?.strip_prefix('-')?.split_once('-')?;
        Some(order).filter(|order| order.len() == ENCODED_LENGTH)
    });
    order.is_some() && order < other_order
}
