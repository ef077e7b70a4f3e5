//! The entries of links in a shard, and the transitions of a link in the catalog.

use forklog_api::{
    CopyState, CopyStep, LinkSettings, LinkState, LinkedOffset, LinkedPartitionId, ReadDetails,
    SourceReport, SourceTopic,
};
use forklog_core::LogId;
use forklog_core::catalog::{CatalogCommand, CatalogError, LinkCommand, NewLink};
use forklog_core::shard::{
    CopyItem, LinkChange, LinkEntry, ShardCommand, ShardOutput, encode_with_batches,
    find_topic_batches,
};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::{Cluster, build_batch};
use crate::replica::Replica;

const LOG_ID: LogId = LogId { owner_id: 1, partition: 0 };

/// Restores the replica from a checkpoint after each entry.
struct LinkedShard {
    replica: Replica,
    epoch: u64,
    time_ms: i64,
}

impl LinkedShard {
    fn new() -> Self {
        Self { replica: Replica::new(0), epoch: 1, time_ms: 1000 }
    }

    fn apply_change(&mut self, change: LinkChange, batches: &[bytes::Bytes]) -> Option<Vec<bool>> {
        let entry = Box::new(LinkEntry { link_name: "link".into(), epoch: self.epoch, change });
        let entry =
            encode_with_batches(&ShardCommand::Link { time_ms: self.time_ms, entry }, batches);
        let ranges = find_topic_batches(&entry).into_iter();
        assert_eq!(Vec::from_iter(ranges.map(|range| entry.slice(range))), batches);
        let ShardOutput::Link(results) = self.replica.apply(&entry) else { unreachable!() };
        self.replica.take_checkpoint();
        self.replica.restart();
        results
    }

    /// An `Append` has one record. Returns whether the step was applied.
    fn apply_step(&mut self, expected_offset: i64, step: CopyStep) -> Option<bool> {
        let is_append = matches!(step, CopyStep::Append(_));
        let batches = Vec::from_iter(is_append.then(|| build_batch(&[7], ProducerStamp::NONE)));
        let batch_sizes = batches.iter().map(|batch| batch.len() as u32).collect();
        let last_record = is_append.then_some((expected_offset, 0));
        let item = CopyItem { log_id: LOG_ID, expected_offset, step, batch_sizes, last_record };
        Some(self.apply_change(LinkChange::Copies(vec![item]), &batches)?[0])
    }

    fn append_record(&mut self, expected_offset: i64, end_offset: i64) -> Option<bool> {
        let report = SourceReport { end_offset, ..SourceReport::default() };
        self.apply_step(expected_offset, CopyStep::Append(report))
    }

    fn get_copy(&self) -> CopyState {
        self.replica.shard.get_copy_state(LOG_ID, self.time_ms).unwrap()
    }
}

#[test]
fn link_step_applies_only_at_the_end_of_a_copy_that_is_not_stopped() {
    let (mut shard, stop) = (LinkedShard::new(), CopyStep::Stop { reason: "reason".into() });
    assert_eq!(shard.append_record(1, 5), Some(false));
    assert_eq!(shard.append_record(0, 5), Some(true));
    assert_eq!(shard.append_record(0, 5), Some(false));
    assert_eq!(shard.apply_step(0, stop.clone()), Some(false));
    assert_eq!(shard.apply_step(1, stop), Some(true));
    assert_eq!(shard.append_record(1, 5), Some(false));
    assert_eq!(shard.apply_step(1, CopyStep::Resume { accepts_data_loss: false }), Some(true));
    assert_eq!(shard.append_record(1, 5), Some(true));
    let copy = shard.get_copy();
    assert_eq!((copy.end_offset, copy.position.last_record), (2, Some((1, 0))));
}

#[test]
fn link_fence_refuses_late_records_and_group_offsets() {
    let mut shard = LinkedShard::new();
    shard.epoch = 2;
    shard.apply_change(LinkChange::Fence { split_count: 0 }, &[]);
    let partition_id = LinkedPartitionId { topic_id: 1, partition: 0 };
    let offsets = vec![LinkedOffset { partition_id, ..Default::default() }];
    let groups = [("group".into(), offsets)].into();
    let change = LinkChange::GroupOffsets {
        topic_ids: vec![1],
        groups,
        keeps_absent_offsets: true,
        is_final: false,
        partition_ids: None,
    };
    for (epoch, expected_count) in [(1, 0), (3, 1)] {
        shard.epoch = epoch;
        shard.apply_change(LinkChange::Fence { split_count: 0 }, &[]);
        shard.append_record(0, 5);
        shard.apply_change(change.clone(), &[]);
        let offset_count = shard.replica.shard.get_groups().iter_topic_offsets(1).count();
        assert_eq!(
            (shard.get_copy().end_offset as usize, offset_count),
            (expected_count, expected_count)
        );
    }
}

#[test]
fn link_lag_is_bounded_for_a_copy_that_never_reaches_the_end() {
    let mut shard = LinkedShard::new();
    for offset in 0..20 {
        shard.time_ms += 1000;
        shard.append_record(offset, offset + 2);
        let position = shard.get_copy().position;
        assert_eq!(position.has_first_copy, offset > 0);
        assert_eq!(shard.time_ms - position.complete_time_ms, offset.min(1) * 1000);
    }
}

#[test]
fn link_stops_at_a_hole_after_a_lag_above_the_tombstone_retention() {
    let mut shard = LinkedShard::new();
    let report =
        SourceReport { end_offset: 9, tombstone_retention_ms: Some(500), ..Default::default() };
    let append_hole = CopyStep::Append(report);
    assert_eq!(shard.apply_step(0, append_hole.clone()), Some(true));
    shard.time_ms += 500;
    assert_eq!(shard.apply_step(1, append_hole.clone()), Some(true));
    shard.time_ms += 1;
    assert_eq!(shard.append_record(2, 9), Some(true));
    for accepts_data_loss in [false, true] {
        assert_eq!(shard.apply_step(3, append_hole.clone()), Some(false));
        assert!(shard.get_copy().position.stop_reason.unwrap().contains("tombstones"));
        shard.apply_step(3, CopyStep::Resume { accepts_data_loss });
    }
    assert_eq!(shard.apply_step(3, append_hole), Some(true));
}

/// The report of a read at `start_time_ms` that reaches the source's end at `end_offset`.
fn create_read(
    end_offset: i64,
    start_time_ms: i64,
    retention_ms: i64,
    has_holes: bool,
) -> CopyStep {
    let (stable_offset, tombstone_retention_ms) = (end_offset, Some(retention_ms));
    CopyStep::Append(SourceReport {
        end_offset,
        tombstone_retention_ms: tombstone_retention_ms.filter(|_| has_holes),
        details: Some(ReadDetails {
            start_time_ms,
            stable_offset,
            has_holes,
            tombstone_retention_ms,
            ..ReadDetails::default()
        }),
        ..SourceReport::default()
    })
}

#[test]
fn link_stops_at_a_hole_after_a_delayed_report_or_a_raised_tombstone_retention() {
    for (delay_ms, idle_ms, later_retention_ms, expected) in
        [(0, 400, 500, true), (400, 400, 500, false), (0, 800, 9000, false)]
    {
        let mut shard = LinkedShard::new();
        shard.time_ms += delay_ms;
        assert_eq!(shard.apply_step(0, create_read(1, 1000, 500, false)), Some(true));
        shard.time_ms += idle_ms;
        let step = create_read(2, shard.time_ms, later_retention_ms, true);
        assert_eq!(shard.apply_step(1, step), Some(expected), "{delay_ms}, {idle_ms}");
    }
}

#[test]
fn link_is_cut_over_only_from_the_epoch_in_which_it_was_closed() {
    let mut cluster = Cluster::new();
    let source = SourceTopic { name: "events".into(), partition_count: 1, ..Default::default() };
    let creation = LinkCommand::Create(Box::new(NewLink {
        settings: LinkSettings { name: "link".into(), ..LinkSettings::default() },
        topics: vec![(source, Default::default())],
        name_reuse: Default::default(),
        highest_term: 1,
        created_at_ms: 0,
    }));
    let mut commit = |command| {
        cluster.commit(CatalogCommand::Link(command))?;
        cluster.restart_catalog();
        let map = cluster.catalog.get_map();
        Ok((map.links["link"].epoch, map.get_topic("events").unwrap().is_read_only))
    };
    let set_state = |epoch, state| LinkCommand::SetState { name: "link".into(), epoch, state };
    let mut epochs = vec![commit(creation.clone()).unwrap().0];
    assert_eq!(commit(set_state(epochs[0], LinkState::CutOver)), Err(CatalogError::Conflict));
    for state in [LinkState::Closed, LinkState::Following, LinkState::Closed] {
        let (epoch, is_read_only) = commit(set_state(epochs[epochs.len() - 1], state)).unwrap();
        assert!(is_read_only);
        epochs.push(epoch);
    }
    assert_eq!(commit(set_state(epochs[1], LinkState::CutOver)), Err(CatalogError::Conflict));
    let (epoch, is_read_only) = commit(set_state(epochs[3], LinkState::CutOver)).unwrap();
    assert!(!is_read_only);
    assert_eq!(commit(set_state(epoch, LinkState::Following)), Err(CatalogError::Conflict));
    assert_eq!(commit(creation), Err(CatalogError::Conflict));
}

#[test]
fn link_stops_only_at_a_purge_beyond_its_end_and_the_horizon_of_its_first_read() {
    for (initial_horizon, source_end, purged_offset, expected) in [
        (Some(5), 9, 5, true),
        (Some(5), 9, 6, false),
        (None, 9, 6, true),
        (None, 1, 1, true),
        (None, 1, 2, false),
    ] {
        let create_step = |purged_offset| {
            let details =
                Some(ReadDetails { initial_horizon, purged_offset, ..Default::default() });
            CopyStep::Append(SourceReport { end_offset: source_end, details, ..Default::default() })
        };
        let mut shard = LinkedShard::new();
        assert_eq!(shard.apply_step(0, create_step(0)), Some(true));
        let is_applied = shard.apply_step(1, create_step(purged_offset));
        assert_eq!(is_applied, Some(expected), "{initial_horizon:?}, {purged_offset}");
    }
}

#[test]
fn link_stops_at_a_hole_of_kafka_without_a_known_policy_unless_it_is_in_the_first_copy() {
    for (first_end_offset, expected) in [(9, true), (1, false)] {
        let mut shard = LinkedShard::new();
        assert_eq!(shard.append_record(0, first_end_offset), Some(true));
        let details = Some(ReadDetails {
            stable_offset: 9,
            has_holes: true,
            is_compacted: true,
            has_unreported_purge: true,
            ..Default::default()
        });
        let step = CopyStep::Append(SourceReport { end_offset: 9, details, ..Default::default() });
        assert_eq!(shard.apply_step(1, step.clone()), Some(expected));
        shard.apply_step(1, CopyStep::Resume { accepts_data_loss: true });
        shard.apply_step(1, step.clone());
        assert_eq!(shard.apply_step(2, step), Some(true));
    }
}

#[test]
fn link_stops_at_a_purge_after_an_accepted_one_although_it_has_not_caught_up() {
    for (later_purged_offset, delay_ms, expected) in
        [(5, 500, true), (6, 0, false), (5, 501, false)]
    {
        let mut shard = LinkedShard::new();
        let apply_read = |shard: &mut LinkedShard, offset, purged_offset| {
            let mut step = create_read(9, shard.time_ms, 500, true);
            if let CopyStep::Append(SourceReport { details: Some(details), .. }) = &mut step {
                (details.initial_horizon, details.purged_offset) = (Some(0), purged_offset);
            }
            shard.apply_step(offset, step)
        };
        assert_eq!(apply_read(&mut shard, 0, 0), Some(true));
        shard.time_ms += 1000;
        assert_eq!(apply_read(&mut shard, 1, 5), Some(false));
        shard.apply_step(1, CopyStep::Resume { accepts_data_loss: true });
        assert_eq!(apply_read(&mut shard, 1, 5), Some(true));
        shard.time_ms += delay_ms;
        let is_applied = apply_read(&mut shard, 2, later_purged_offset);
        assert_eq!(is_applied, Some(expected), "{later_purged_offset}, {delay_ms}");
    }
}

#[test]
fn link_takes_a_tombstone_retention_that_was_raised_before_an_accepted_loss() {
    let mut shard = LinkedShard::new();
    assert_eq!(shard.apply_step(0, create_read(9, shard.time_ms, 500, true)), Some(true));
    shard.time_ms += 1000;
    assert_eq!(shard.apply_step(1, create_read(9, shard.time_ms, 9000, true)), Some(false));
    shard.apply_step(1, CopyStep::Resume { accepts_data_loss: true });
    for offset in 1..4 {
        assert_eq!(shard.apply_step(offset, create_read(9, shard.time_ms, 9000, true)), Some(true));
        shard.time_ms += 1000;
    }
}

#[test]
fn link_stops_without_its_last_record_if_no_split_explains_the_leader_epoch() {
    for (leader_epoch, lacks_last_record, split_epochs, expected) in [
        (1010, true, Some(vec![1001]), true),
        (2005, false, Some(vec![1001]), true),
        (2005, true, Some(vec![1001]), false),
        (2008, true, Some(vec![2007, 1001]), true),
        (3008, true, Some(vec![2007, 1001]), false),
        (2005, true, None, true),
    ] {
        let create_step = |details| {
            CopyStep::Append(SourceReport { details: Some(details), ..Default::default() })
        };
        let mut shard = LinkedShard::new();
        let details = ReadDetails { leader_epoch: Some(1007), ..Default::default() };
        shard.apply_step(0, create_step(details.clone()));
        let leader_epoch = Some(leader_epoch);
        let details = ReadDetails { leader_epoch, lacks_last_record, split_epochs, ..details };
        assert_eq!(shard.apply_step(1, create_step(details)), Some(expected), "{leader_epoch:?}");
    }
}

#[test]
fn link_counts_records_without_details_as_transactional_once_it_has_had_details() {
    let mut shard = LinkedShard::new();
    let details = Some(ReadDetails { leader_epoch: Some(1), ..Default::default() });
    for (offset, (details, expected_end_offset)) in
        (0..).zip([(None, 0), (details.clone(), 1), (details, 1), (None, 4)])
    {
        shard.apply_step(offset, CopyStep::Append(SourceReport { details, ..Default::default() }));
        assert_eq!(shard.get_copy().position.transactions.end_offset, expected_end_offset);
    }
}

#[test]
fn link_needs_a_key_comparison_after_holes_until_one_passes_or_the_loss_is_accepted() {
    let mut shard = LinkedShard::new();
    let details = Some(ReadDetails { needs_key_comparison: true, ..Default::default() });
    let append = CopyStep::Append(SourceReport { details, ..Default::default() });
    let finish = |stale_offset| CopyStep::FinishKeyComparison { stale_offset };
    let resume = |accepts_data_loss| CopyStep::Resume { accepts_data_loss };
    for (offset, step, expected_offsets, is_stopped) in [
        (0, append.clone(), None, false),
        (1, append.clone(), Some(1..2), false),
        (2, append.clone(), Some(1..3), false),
        (2, finish(None), Some(2..3), false),
        (3, finish(Some(0)), Some(2..3), true),
        (3, resume(false), Some(2..3), false),
        (3, finish(Some(0)), Some(2..3), true),
        (3, resume(true), Some(2..3), false),
        (3, finish(Some(0)), Some(2..3), false),
        (3, append.clone(), None, false),
        (4, append, Some(4..5), false),
        (5, finish(Some(3)), Some(4..5), false),
        (5, finish(None), None, false),
    ] {
        shard.apply_step(offset, step.clone());
        let position = shard.get_copy().position;
        let actual = (position.compaction.uncompared_offsets, position.stop_reason.is_some());
        assert_eq!(actual, (expected_offsets, is_stopped), "{offset}, {step:?}");
    }
}
