//! Late requests, old positions, reused sequences, and answers from old state.

use forklog_verify::Promise;
use forklog_verify::history::{Batch, RecordRun, Records, Request, Setting};
use kafka_protocol::ResponseError::{
    DuplicateSequenceNumber, NotLeaderOrFollower, OffsetOutOfRange, UnknownTopicOrPartition,
};

use crate::builder::*;

impl Builder {
    fn recreate_main(&mut self) -> &mut Self {
        let creation = self.history.operations[0].request.clone();
        self.drop_fork("main").add("main", creation, DONE)
    }

    fn use_admin_api(&mut self) -> &mut Self {
        self.set_context(|context| context.is_admin = true)
    }

    fn describe(&mut self, topic: &str, setting: Setting, value: i64) -> &mut Self {
        self.add(topic, Request::DescribeSetting { setting }, create_offset(value))
    }
}

#[test]
fn allows_only_a_pipelined_append_to_reach_a_newer_fork() {
    for is_pipelined in [false, true] {
        let mut builder = Builder::new();
        builder.fork("a", "main").send("a", create_batch(1), create_timeout());
        builder.set_context(|context| context.is_pipelined = is_pipelined);
        builder.drop_fork("a").fork("a", "main").read("a", 4, &[1]);
        if is_pipelined {
            builder.assert_legal();
        } else {
            builder.assert_violates(Promise::NoStaleName);
        }
    }
}

#[test]
fn detects_a_late_drop_of_a_newer_log() {
    let mut forks = Builder::new();
    forks.fork("a", "main").add("a", Request::Drop, create_timeout()).drop_fork("a");
    forks.fork("a", "main").refuse_read("a", 0, UnknownTopicOrPartition);
    forks.assert_violates(Promise::ForkExists);

    let mut topics = Builder::new();
    topics.add("main", Request::Drop, create_timeout()).recreate_main();
    topics.refuse_read("main", 0, UnknownTopicOrPartition).assert_legal();
    topics.use_admin_api().assert_violates(Promise::TopicExists);
}

#[test]
fn detects_a_late_creation_that_revives_a_name() {
    let mut builder = Builder::new();
    let creation = builder.history.operations[0].request.clone();
    builder.add("a", creation.clone(), create_timeout());
    builder.clone().drop_fork("a").assert_legal();
    builder.add("a", creation, DONE).drop_fork("a").assert_legal();
    builder.drop_fork("a").assert_violates(Promise::NoStaleName);
}

#[test]
fn detects_late_changes_of_a_newer_topic() {
    let mut base = Builder::new();
    let setting = Setting::PartitionCount;
    base.add("main", Request::AlterSetting { setting, value: 3 }, create_timeout());
    base.add("main", Request::DeleteRecords { partition: 0, offset: 1 }, create_timeout());
    base.commit_offset("main", 9, create_timeout());
    base.clone().describe("main", setting, 3).get_start("main", 1).assert_legal();
    base.recreate_main().append("main", 1, 0);
    base.clone().describe("main", setting, 2).get_start("main", 0).assert_legal();
    base.clone().describe("main", setting, 3).assert_violates(Promise::NoStaleName);
    base.clone().fetch_offset("main", 9).assert_violates(Promise::NoStaleName);
    base.get_start("main", 1).assert_violates(Promise::Retention);
}

#[test]
fn allows_one_effect_for_each_request_id() {
    let setting = Setting::RetentionMs;
    for request_id in [None, Some(7)] {
        let mut builder = Builder::new();
        for outcome in [create_timeout(), DONE] {
            builder.add("main", Request::AlterSetting { setting, value: 70_000 }, outcome);
            builder.set_context(|context| context.request_id = request_id);
        }
        builder.add("main", Request::AlterSetting { setting, value: 80_000 }, DONE);
        builder.describe("main", setting, 70_000);
        match request_id {
            None => _ = builder.assert_legal(),
            Some(_) => builder.assert_violates(Promise::FreshSetting),
        }
    }
}

#[test]
fn detects_a_late_deletion_of_a_newer_group() {
    let deletion = Request::DeleteOffset { partition: 0, group: "g".into(), deletes_group: true };
    let mut base = Builder::new();
    base.commit_offset("main", 8, DONE).add("main", deletion.clone(), create_timeout());
    base.clone().commit_offset("main", 9, DONE).fetch_offset("main", -1).assert_legal();
    base.add("main", deletion, DONE);
    base.clone().fetch_offset("main", -1).assert_legal();
    base.clone().fetch_offset("main", 8).assert_violates(Promise::FreshGroupOffset);
    base.commit_offset("main", 9, DONE).fetch_offset("main", -1);
    base.assert_violates(Promise::FreshGroupOffset);
}

#[test]
fn detects_a_position_from_an_earlier_log() {
    let mut base = Builder::new();
    let position_ns = Some(base.advance_time(1).time_ns);
    base.recreate_main().append("main", 1, 0).append("main", 2, 1);
    let use_position = |builder: &mut Builder| {
        builder.set_context(|context| context.position_ns = position_ns).clone()
    };
    use_position(base.clone().read("main", 0, &[1])).assert_legal();
    use_position(base.clone().refuse_read("main", 1, OffsetOutOfRange))
        .assert_violates(Promise::FreshOutOfRange);
    use_position(base.clone().read("main", 1, &[2])).assert_violates(Promise::NoStalePosition);
    let mut committed = use_position(base.commit_offset("main", 9, DONE));
    committed.clone().fetch_offset("main", -1).assert_legal();
    committed.fetch_offset("main", 9).assert_violates(Promise::NoStaleName);
}

#[test]
fn read_of_an_earlier_log_excuses_no_refusal() {
    let mut builder = Builder::new();
    builder.read("main", 0, &[100]).recreate_main().append("main", 1, 0).append("main", 2, 1);
    builder.refuse_read("main", 1, OffsetOutOfRange).assert_violates(Promise::FreshOutOfRange);
}

#[test]
fn detects_a_fork_that_takes_a_retired_name() {
    let mut base = Builder::new();
    base.fork("a", "main").drop_fork("a");
    base.clone().fork("a", "main").assert_legal();
    base.reuses_names = false;
    base.clone().create_fork("a", create_specification("main"), create_timeout()).assert_legal();
    base.fork("a", "main").assert_violates(Promise::UniqueOffsets);
}

#[test]
fn requires_a_recreated_topic_to_continue_its_offsets() {
    let mut base = Builder { reuses_names: false, ..Builder::new() };
    base.recreate_main();
    base.clone().append("main", 1, 3).assert_violates(Promise::UniqueOffsets);
    base.clone().append("main", 1, 5).assert_violates(Promise::DenseOffsets);
    let other_end = Request::GetEndOffset { partition: 1 };
    base.clone().add("main", other_end, create_offset(0)).assert_violates(Promise::UniqueOffsets);
    base.get_start("main", 4).append("main", 1, 4).assert_legal();
}

#[test]
fn requires_a_read_below_the_first_offset_to_start_there() {
    let mut base = Builder { reuses_names: false, ..Builder::new() };
    base.recreate_main().read("main", 2, &[]).append("main", 1, 4).append("main", 2, 5);
    let read_from = |offset, first_record_id| {
        let runs = vec![RecordRun { offset, first_record_id, count: 1 }];
        base.clone().add_read("main", 2, Records { runs, ..Records::default() }).clone()
    };
    read_from(4, 1).assert_legal();
    read_from(5, 2).assert_violates(Promise::DenseOffsets);
    base.clone().read("main", 2, &[]).assert_violates(Promise::FreshEmptyFetch);
    base.clone().refuse_read("main", 2, OffsetOutOfRange).assert_violates(Promise::FreshOutOfRange);
    base.delete_records(5).refuse_read("main", 2, OffsetOutOfRange).assert_legal();
}

#[test]
fn allows_a_producer_to_continue_its_sequence_in_a_newer_log() {
    let mut base = Builder::new();
    base.recreate_main();
    let batch = Batch { producer_id: 1, sequence: 4, ..create_batch(1) };
    base.clone().send("main", batch.clone(), create_offset(0)).assert_legal();
    base.send("main", Batch { producer_id: 2, ..batch }, create_offset(0));
    base.assert_violates(Promise::ProducerOrder);
}

#[test]
fn requires_other_records_under_a_reused_sequence_to_be_stored() {
    let reused = Batch { first_record_id: 200, ..create_first_batch() };
    Builder::new().send("main", reused.clone(), create_offset(4)).assert_legal();
    for outcome in [create_offset(0), create_refusal(DuplicateSequenceNumber)] {
        Builder::new().send("main", reused.clone(), outcome).assert_violates(Promise::Durability);
    }
    let resend = Batch { producer_epoch: 1, ..create_first_batch() };
    Builder::new().send("main", resend, create_offset(4)).assert_violates(Promise::RetryOffset);
}

#[test]
fn detects_final_answers_from_an_old_cluster_map() {
    let mut base = Builder::new();
    let search = Request::Search { record_id: 101 };
    base.clone()
        .add("main", search.clone(), create_offset(-1))
        .assert_violates(Promise::FreshSearch);
    base.clone().recreate_main().add("main", search, create_offset(-1)).assert_legal();

    let (read, absent) =
        (Request::Read { partition: 2, offset: 0 }, create_refusal(UnknownTopicOrPartition));
    base.add("main", read.clone(), absent.clone()).use_admin_api().assert_legal();
    base.add("main", Request::AlterSetting { setting: Setting::PartitionCount, value: 3 }, DONE);
    base.add("main", read, absent).use_admin_api().assert_violates(Promise::TopicExists);
}

#[test]
fn counts_unanswered_uses_of_a_fork_only_during_a_link_cut() {
    let mut builder = Builder::new();
    builder.fork("a", "main");
    for _ in 0..8 {
        builder.advance_time(LEASE_MS / 4).send("a", create_batch(1), create_timeout());
        builder.set_context(|context| context.is_continuous_use = true);
    }
    builder.refuse_read("a", 0, UnknownTopicOrPartition).assert_legal();
    builder
        .add("", Request::CutLink, DONE)
        .overlap_previous(9)
        .assert_violates(Promise::ForkExists);
}

#[test]
fn counts_a_refused_use_of_a_fork_for_a_whole_lease() {
    let mut builder = Builder::new();
    builder.fork("a", "main");
    for _ in 0..4 {
        builder.advance_time(LEASE_MS * 3 / 4).refuse_read("a", 0, NotLeaderOrFollower);
        builder.set_context(|context| context.is_continuous_use = true);
    }
    builder.advance_time(LEASE_MS * 3 / 4);
    builder
        .clone()
        .refuse_read("a", 0, UnknownTopicOrPartition)
        .assert_violates(Promise::ForkExists);
    builder.advance_time(LEASE_MS / 2).refuse_read("a", 0, UnknownTopicOrPartition).assert_legal();
}
