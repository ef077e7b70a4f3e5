//! Every Kafka API, administration request and HTTP route, sent by each kind of principal to each
//! kind of resource. An operation that a node advertises and that has no row fails the test.

mod fixture;
mod requests;
mod rows;
mod sender;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use forklog_api::AdminRequest;
use forklog_client::protocol::messages::{ApiKey, ApiVersionsRequest};
use serde_json::Value;

use self::fixture::{Caller, Fixture, Resource, TestUsers};
use self::requests::Operands;
use self::rows::{Access, Operation, ROWS, Rule};
use self::sender::Outcome;
use crate::support::{TIMEOUT, TestCluster};

const ALLOWED: Option<Outcome> = None;
const NOT_FOUND: Option<Outcome> = Some(Outcome::NotFound);
const FORBIDDEN: Option<Outcome> = Some(Outcome::Forbidden);

/// Returns the expected refusal of `access` to a topic or fork.
fn expect_for_target(
    caller: Caller,
    resource: Resource,
    access: Access,
    is_by_id: bool,
) -> Option<Outcome> {
    use {Caller::*, Resource::*};
    let is_change = matches!(access, Access::Write | Access::Manage);
    match (caller, resource) {
        (Admin, _) | (Service, GrantedTopic) | (Agent, Fork | BranchFork) => ALLOWED,
        // By name, that topic is the branch's fork of it. By ID, it is production's.
        (Branch, GrantedTopic) if !is_by_id => ALLOWED,
        (Branch, BranchFork) if is_by_id => ALLOWED,
        (Branch, _) | (_, Fork | BranchFork) => NOT_FOUND,
        (_, GrantedTopic) if !is_change => ALLOWED,
        (_, OtherTopic) if is_by_id => NOT_FOUND,
        _ => FORBIDDEN,
    }
}

fn expect_refusal(
    rule: Rule,
    caller: Caller,
    resource: Resource,
    is_by_id: bool,
) -> Option<Outcome> {
    use {Caller::*, Resource::*};
    match (rule, caller, resource) {
        (Rule::Public, ..) => ALLOWED,
        (_, Anonymous, _) => Some(Outcome::Unauthenticated),
        // It has not accepted these forks of the agent.
        (Rule::Target(Access::Write), Admin, Fork | BranchFork)
        | (Rule::Target(Access::Consume) | Rule::TargetOrId(Access::Consume), Admin, Fork) => {
            FORBIDDEN
        }
        (Rule::Authenticated, ..) | (_, Admin, _) | (Rule::Production, Service, _) => ALLOWED,
        (Rule::Admin | Rule::Production, ..) => FORBIDDEN,
        (Rule::Target(access) | Rule::TargetOrId(access), ..) => {
            expect_for_target(caller, resource, access, is_by_id)
        }
        (Rule::CreateBranch, ..) => expect_for_target(caller, resource, Access::Read, false),
        (Rule::CreateTopic, Branch, _) | (Rule::CreateTopic, Service, GrantedTopic) => ALLOWED,
        (Rule::CreateTopic, ..) => FORBIDDEN,
        (Rule::Branch | Rule::Share, Agent, _) | (Rule::Branch, Branch, _) => ALLOWED,
        // Its owner may not write to its parent, and neither may a branch.
        (Rule::Promote, Agent, _) | (Rule::Promote | Rule::Share, Branch, GrantedTopic) => {
            FORBIDDEN
        }
        (Rule::Branch | Rule::Share | Rule::Promote, ..) => NOT_FOUND,
        (Rule::Group, Service, OtherTopic) => FORBIDDEN,
        // An agent or a branch reaches a group of its own under that ID.
        (Rule::Group, ..) => ALLOWED,
    }
}

/// The resources of the cells of one row, and whether each is named by its ID.
fn list_cells(rule: Rule, caller: Caller) -> Vec<(Resource, bool)> {
    use Resource::*;
    let resources: &[_] = match rule {
        Rule::Target(_) | Rule::TargetOrId(_) => &[GrantedTopic, OtherTopic, Fork, BranchFork],
        Rule::CreateBranch => &[GrantedTopic, OtherTopic, Fork],
        Rule::CreateTopic | Rule::Group => &[GrantedTopic, OtherTopic],
        Rule::Share | Rule::Promote if caller == Caller::Branch => &[GrantedTopic, Fork],
        Rule::Share | Rule::Promote => &[Fork],
        Rule::Branch => &[AgentBranch],
        Rule::Public | Rule::Authenticated | Rule::Production | Rule::Admin => &[User],
    };
    let by_id = resources.iter().filter(|_| matches!(rule, Rule::TargetOrId(_)));
    resources
        .iter()
        .map(|&resource| (resource, false))
        .chain(by_id.map(|&resource| (resource, true)))
        .collect()
}

/// Returns a description of each cell that breaks its rule.
async fn check_row(users: &TestUsers, operation: Operation, rule: Rule) -> Vec<String> {
    let (mut failures, mut has_succeeded, mut fixture) =
        (Vec::new(), false, Fixture::create(users).await);
    for caller in Caller::ALL {
        for (resource, is_by_id) in list_cells(rule, caller) {
            let operands = fixture.create_operands(resource, is_by_id, rule == Rule::Group);
            let answer = fixture.get_sender(caller).send_operation(operation, &operands).await;
            let is_allowed = matches!(answer.outcome, Outcome::Succeeded | Outcome::Invalid);
            let expected = expect_refusal(rule, caller, resource, is_by_id);
            let leak = fixture
                .list_hidden_texts(caller, &operands)
                .into_iter()
                .find(|text| answer.text.contains(text));
            let has_changed = fixture.has_production_changed().await;
            let may_change = is_allowed && matches!(caller, Caller::Service | Caller::Admin);
            if expected.map_or(!is_allowed, |expected| answer.outcome != expected)
                || leak.is_some()
                || (has_changed && !may_change)
            {
                failures.push(format!(
                    "{operation:?} by {caller:?} on {resource:?}, is_by_id={is_by_id}: expected {expected:?}, got {:?}, \
                     leak={leak:?}, has_changed={has_changed}: {:.600}", answer.outcome, answer.text
                ));
            }
            has_succeeded |= is_allowed
                && (answer.outcome == Outcome::Succeeded
                    // Its producer ID is unknown to the coordinator, which is asked last.
                    || operation == Operation::Kafka(ApiKey::AddPartitionsToTxn)
                    || !matches!(rule, Rule::Target(_) | Rule::TargetOrId(_)));
            let may_have_dropped = matches!(
                rule,
                Rule::Target(Access::Manage) | Rule::TargetOrId(Access::Manage) | Rule::Branch
            );
            if has_changed || (may_have_dropped && answer.outcome == Outcome::Succeeded) {
                fixture = fixture.replace_resources().await;
            }
        }
    }
    fixture.drop_resources().await;
    failures.extend((!has_succeeded).then(|| format!("{operation:?} never succeeded")));
    failures
}

async fn check_rows(is_selected: fn(&Operation) -> bool) {
    let cluster = TestCluster::start_secure(1, &["producer_idempotence_required=false"]);
    let users = TestUsers::create(&cluster).await;
    let mut failures = Vec::new();
    for &(operation, rule) in ROWS.iter().filter(|(operation, _)| is_selected(operation)) {
        failures.extend(check_row(&users, operation, rule).await);
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[tokio::test]
async fn kafka_apis_follow_their_rules() {
    check_rows(|operation| matches!(operation, Operation::Kafka(_) | Operation::KafkaVariant(_)))
        .await;
}

#[tokio::test]
async fn administration_requests_follow_their_rules() {
    check_rows(|operation| matches!(operation, Operation::Admin(_))).await;
}

#[tokio::test]
async fn http_routes_follow_their_rules() {
    check_rows(|operation| matches!(operation, Operation::Http(..))).await;
}

#[tokio::test]
async fn every_advertised_operation_has_a_row() {
    let cluster = TestCluster::start_secure(1, &[]);
    let admin = TestUsers::create(&cluster).await.admin;
    let versions =
        admin.open_connection().await.send(&ApiVersionsRequest::default()).await.unwrap();
    let keys =
        versions.api_keys.iter().map(|api| format!("{:?}", ApiKey::try_from(api.api_key).unwrap()));
    let mut advertised: BTreeSet<_> = keys.collect();

    // The error lists the variants: unknown variant ``, expected one of `cluster_status`, ...
    let error = serde_json::from_str::<AdminRequest>("\"\"").unwrap_err().to_string();
    advertised.extend(error.split('`').skip(3).step_by(2).map(String::from));

    let document = admin
        .send_operation(Operation::Http("get", "/openapi.json", None), &Operands::default())
        .await;
    for (route, item) in
        serde_json::from_str::<Value>(&document.text).unwrap()["paths"].as_object().unwrap()
    {
        advertised
            .extend(item.as_object().unwrap().keys().map(|method| format!("{method} {route}")));
    }
    for name in ["Produce", "cluster_status", "list_audit_events", "post /v1/forks"] {
        assert!(advertised.contains(name), "{name} is not among {advertised:?}");
    }
    for (operation, _) in ROWS {
        advertised.remove(&match operation {
            Operation::Kafka(key) | Operation::KafkaVariant(key) => format!("{key:?}"),
            Operation::Admin(variant) => (*variant).into(),
            Operation::Http(method, route, _) => format!("{method} {route}"),
        });
    }
    assert!(advertised.is_empty(), "rows.rs has no row for {advertised:?}");
}

/// The row of `/metrics` usually runs before a node's first measurement of lag.
#[tokio::test]
async fn lag_metrics_name_only_the_groups_of_a_service() {
    let cluster = TestCluster::start_secure(1, &["producer_idempotence_required=false"]);
    let users = TestUsers::create(&cluster).await;
    let (fixture, deadline) = (Fixture::create(&users).await, Instant::now() + TIMEOUT);
    let fetch_metrics = async |caller| {
        let operation = Operation::Http("get", "/metrics", None);
        fixture.get_sender(caller).send_operation(operation, &Operands::default()).await.text
    };
    while !fetch_metrics(Caller::Admin).await.contains("group=\"other-") {
        assert!(Instant::now() < deadline, "the metrics have no lag");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    let text = fetch_metrics(Caller::Service).await;
    assert!(text.contains("granted-") && !text.contains("other-"), "{text}");
}
