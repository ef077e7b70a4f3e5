//! Builds histories by hand. Operations are sequential and 1 ms apart unless a test overlaps them.

use std::sync::Arc;

use forklog_verify::history::{
    Batch, Failure, ForkSpecification, Operation, Outcome, RecordRun, Records, Request,
    RequestContext, Response,
};
use forklog_verify::{History, Promise, Report, check_history};
use kafka_protocol::ResponseError;

pub const RETENTION_MS: u64 = 60_000;
pub const LEASE_MS: u64 = 600_000;
pub const DONE: Outcome = Outcome::Ok(Response::Done);

pub fn create_timeout() -> Outcome {
    Outcome::Unknown(Failure::default())
}

pub fn create_refusal(error: ResponseError) -> Outcome {
    Outcome::Refused(Failure { error_code: Some(error.code()), ..Failure::default() })
}

pub fn create_offset(offset: i64) -> Outcome {
    Outcome::Ok(Response::Offset(offset))
}

pub fn create_specification(parent: &str) -> ForkSpecification {
    ForkSpecification {
        parent: parent.into(),
        offsets: Vec::new(),
        timestamp: None,
        partitions: None,
        lease_ms: LEASE_MS,
        ..ForkSpecification::default()
    }
}

#[derive(Clone)]
pub struct Builder {
    pub history: History,
    pub client: &'static str,
    pub time_ns: u64,
    /// Whether the next creations of used names have `name.reuse=true`.
    pub reuses_names: bool,
}

impl Builder {
    /// Starts with the topic `main`, whose partition 0 holds the records 100 to 103 in one batch
    /// with the timestamps 10, 30, 20 and 40.
    pub fn new() -> Self {
        let mut builder =
            Self { history: History::default(), client: "service", time_ns: 0, reuses_names: true };
        let request = Request::CreateTopic {
            partition_count: 2,
            retention_ms: RETENTION_MS,
            accepts_promotions: false,
        };
        builder.add("main", request, DONE);
        builder.send("main", create_first_batch(), create_offset(0));
        builder
    }

    pub fn add(&mut self, topic: &str, request: Request, outcome: Outcome) -> &mut Self {
        self.advance_time(1);
        let reuses_name = self.reuses_names
            && matches!(request, Request::CreateTopic { .. } | Request::CreateFork(_))
            && self.history.operations.iter().any(|operation| *operation.topic == *topic);
        self.history.operations.push(Operation {
            id: self.history.operations.len() as u64,
            client: self.client.into(),
            node_id: 1,
            invoked_ns: self.time_ns,
            completed_ns: self.time_ns + 1000,
            topic: topic.into(),
            request,
            outcome,
            context: RequestContext { reuses_name, ..RequestContext::default() },
        });
        self
    }

    /// Changes the context of the last operation.
    pub fn set_context(&mut self, update: impl FnOnce(&mut RequestContext)) -> &mut Self {
        update(&mut self.history.operations.last_mut().unwrap().context);
        self
    }

    pub fn advance_time(&mut self, duration_ms: u64) -> &mut Self {
        self.time_ns += duration_ms * 1_000_000;
        self
    }

    /// Moves the last operation's invocation before the `count` operations that precede it.
    pub fn overlap_previous(&mut self, count: usize) -> &mut Self {
        let last = self.history.operations.len() - 1;
        self.history.operations[last].invoked_ns =
            self.history.operations[last - count].invoked_ns - 1;
        self
    }

    pub fn send(&mut self, topic: &str, batch: Batch, outcome: Outcome) -> &mut Self {
        self.add(topic, Request::Append { partition: 0, batch: Arc::new(batch) }, outcome)
    }

    /// Appends one record, from a producer of its own.
    pub fn append(&mut self, topic: &str, record_id: u64, offset: i64) -> &mut Self {
        self.send(topic, create_batch(record_id), create_offset(offset))
    }

    pub fn fork(&mut self, name: &str, parent: &str) -> &mut Self {
        self.create_fork(name, create_specification(parent), DONE)
    }

    pub fn fork_at(&mut self, name: &str, parent: &str, offset: i64) -> &mut Self {
        let offsets = vec![(0, offset)];
        self.create_fork(name, ForkSpecification { offsets, ..create_specification(parent) }, DONE)
    }

    pub fn create_fork(
        &mut self,
        name: &str,
        specification: ForkSpecification,
        outcome: Outcome,
    ) -> &mut Self {
        self.add(name, Request::CreateFork(Box::new(specification)), outcome)
    }

    pub fn drop_fork(&mut self, name: &str) -> &mut Self {
        self.add(name, Request::Drop, DONE)
    }

    pub fn read(&mut self, topic: &str, offset: i64, record_ids: &[u64]) -> &mut Self {
        let runs = (offset..).zip(record_ids).map(|(offset, record_id)| RecordRun {
            offset,
            first_record_id: *record_id,
            count: 1,
        });
        self.add_read(topic, offset, Records { runs: runs.collect(), ..Records::default() })
    }

    pub fn add_read(&mut self, topic: &str, offset: i64, records: Records) -> &mut Self {
        let outcome = Outcome::Ok(Response::Records(Box::new(records)));
        self.add(topic, Request::Read { partition: 0, offset }, outcome)
    }

    pub fn refuse_read(&mut self, topic: &str, offset: i64, error: ResponseError) -> &mut Self {
        self.add(topic, Request::Read { partition: 0, offset }, create_refusal(error))
    }

    pub fn get_end(&mut self, topic: &str, end_offset: i64) -> &mut Self {
        self.add(topic, Request::GetEndOffset { partition: 0 }, create_offset(end_offset))
    }

    pub fn get_start(&mut self, topic: &str, start_offset: i64) -> &mut Self {
        self.add(topic, Request::GetStartOffset { partition: 0 }, create_offset(start_offset))
    }

    pub fn delete_records(&mut self, offset: i64) -> &mut Self {
        self.add("main", Request::DeleteRecords { partition: 0, offset }, create_offset(offset))
    }

    pub fn commit_offset(&mut self, topic: &str, offset: i64, outcome: Outcome) -> &mut Self {
        self.add(topic, Request::CommitOffset { partition: 0, group: "g".into(), offset }, outcome)
    }

    pub fn fetch_offset(&mut self, topic: &str, offset: i64) -> &mut Self {
        let request = Request::FetchOffset { partition: 0, group: "g".into() };
        self.add(topic, request, create_offset(offset))
    }

    #[track_caller]
    pub fn assert_legal(&self) -> Report {
        let report = check_history(&self.history);
        assert!(report.violations.is_empty(), "{}", report.violations[0]);
        report
    }

    #[track_caller]
    pub fn assert_violates(&self, expected: Promise) {
        let violations = check_history(&self.history).violations;
        let promises: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
        assert!(promises.contains(&expected), "expected {expected:?}, but got {promises:?}");
    }
}

pub fn create_first_batch() -> Batch {
    Batch {
        producer_id: 1,
        sequence: 0,
        first_record_id: 100,
        timestamps: vec![10, 30, 20, 40],
        ..Batch::default()
    }
}

pub fn create_batch(record_id: u64) -> Batch {
    let producer_id = 1000 + record_id as i64;
    Batch {
        producer_id,
        sequence: 0,
        first_record_id: record_id,
        timestamps: vec![50],
        ..Batch::default()
    }
}
