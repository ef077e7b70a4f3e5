//! Who is charged for forks, tails and audit events.

use forklog_api::{AuditEvent, Role, Secret, UserSettings};
use forklog_core::TopicId;
use forklog_core::catalog::{CatalogCommand, NewFork, TailUsage};

use crate::cluster::Cluster;

const OWNER: &str = "agent-1";

fn create_cluster() -> (Cluster, TopicId) {
    let (mut cluster, topic_id) = Cluster::with_chunks(1);
    cluster.commit(CatalogCommand::RaiseProtocolVersion { version: 5 }).unwrap();
    (cluster, topic_id)
}

fn create_user(cluster: &mut Cluster) {
    let (grants, quotas) = Default::default();
    let settings = UserSettings { name: OWNER.into(), role: Role::Agent, grants, quotas };
    let command = CatalogCommand::CreateUser { settings, password_hash: Secret::default() };
    cluster.commit(command).unwrap();
}

fn charge_tail(cluster: &mut Cluster, fork_id: TopicId, byte_count: u64) {
    let usage = TailUsage { tail_count: 1, byte_count };
    cluster.commit(CatalogCommand::ChargeTails(vec![(fork_id, usage)])).unwrap();
}

#[test]
fn tails_of_a_dropped_fork_are_charged_while_a_descendant_reads_them() {
    let (mut cluster, topic_id) = create_cluster();
    let parent_id = cluster.create_fork("parent", topic_id, 0..10);
    cluster.append_timestamps(parent_id, &[10]);
    charge_tail(&mut cluster, parent_id, 100);
    cluster.create_fork("early", parent_id, 0..10);
    let child_id = cluster.create_fork("child", parent_id, 0..11);
    let fork = cluster.prepare_fork("grandchild", child_id, 0..11);
    cluster.commit_fork(NewFork { owner: "agent-2".into(), ..fork }).unwrap();
    let check_bytes = |cluster: &mut Cluster, expected: [u64; 2]| {
        cluster.restart_catalog();
        let restored = forklog_core::catalog::Catalog::restore(cluster.catalog_entries.clone());
        for catalog in [&cluster.catalog, &restored.unwrap()] {
            let usages = [OWNER, "agent-2"].map(|owner| catalog.get_quota_usage(owner));
            assert_eq!(usages.map(|usage| usage.tail_bytes), expected);
        }
    };

    cluster.drop_name("parent");
    check_bytes(&mut cluster, [100, 0]);
    // A leader's report can follow the drop.
    charge_tail(&mut cluster, parent_id, 20);
    check_bytes(&mut cluster, [120, 0]);
    cluster.drop_name("child");
    check_bytes(&mut cluster, [0, 120]);
    cluster.drop_name("grandchild");
    check_bytes(&mut cluster, [0, 0]);
}

#[test]
fn user_is_not_charged_for_the_forks_of_an_earlier_user_of_its_name() {
    let (mut cluster, topic_id) = create_cluster();
    let create_fork = |cluster: &mut Cluster, name: &str| {
        let fork = cluster.prepare_fork(name, topic_id, 0..10);
        cluster.commit_fork(NewFork { max_live_forks: Some(1), ..fork })
    };
    for name in ["first", "second", "third"] {
        create_user(&mut cluster);
        let fork_id = create_fork(&mut cluster, name).unwrap();
        charge_tail(&mut cluster, fork_id, 100);
        cluster.restart_catalog();
        assert!(create_fork(&mut cluster, "surplus").is_err());
        assert_eq!(cluster.catalog.get_quota_usage(OWNER).tail_bytes, 100);
        cluster.commit(CatalogCommand::DropUser { name: OWNER.into() }).unwrap();
    }
    create_user(&mut cluster);
    for name in ["first", "second", "third"] {
        cluster.drop_name(name);
    }
    assert_eq!(cluster.catalog.iter_quota_usages().count(), 0);
}

#[test]
fn one_owner_does_not_push_the_events_of_another_out_of_the_audit_log() {
    let (mut cluster, _) = create_cluster();
    let log_event = |cluster: &mut Cluster, principal: &str| {
        let event = AuditEvent {
            principal: principal.into(),
            action: "fork.create".into(),
            detail: "x".repeat(1000),
            ..AuditEvent::default()
        };
        let command = Box::new(CatalogCommand::NoChange);
        cluster.commit(CatalogCommand::Audited { event, request_digest: None, command }).unwrap();
    };
    log_event(&mut cluster, "reviewer");
    for index in 0..10_000 {
        log_event(&mut cluster, OWNER);
        if index % 4000 == 0 {
            cluster.restart_catalog();
        }
    }
    cluster.restart_catalog();
    let events = cluster.catalog.list_audit_events(0, usize::MAX);
    assert_eq!(events[0].principal, "reviewer");
    assert!(events.len() < 9000 && events.last().unwrap().sequence == 10_001);
}
