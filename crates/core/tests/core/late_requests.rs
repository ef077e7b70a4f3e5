//! The catalog's history of names, beyond its capacity.

use forklog_core::catalog::{
    CatalogCommand, CatalogError, CatalogResult, ExchangeId, MAX_TICK_MS, NewFork, PromotionStart,
    RequestGuard, RequestOrigin, Subject,
};

use crate::cluster::{Cluster, describe_fork};

#[test]
fn reuse_is_detected_after_a_burst_of_fork_requests() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let guard = RequestGuard { legacy_time_us: 1000, ..RequestGuard::default() };
    let create_fork = |name| {
        let fork = NewFork { lease_ms: 1000, ..describe_fork(name, topic_id, &[]) };
        CatalogCommand::Guarded {
            guard,
            command: Box::new(CatalogCommand::CreateFork(Box::new(fork))),
        }
    };
    let record_name = |name: String, is_production| CatalogCommand::CloseRequest {
        guard: RequestGuard { is_production, ..guard },
        subject: Some(Subject::LogName(name)),
        outcome: Err(forklog_api::AdminErrorKind::NotFound),
    };
    let mut commands = vec![create_fork("expired"), record_name("deleted-topic".into(), true)];
    commands.extend((0..70_000).map(|index| record_name(format!("fork-{index}"), false)));
    let tick = CatalogCommand::AdvanceClock {
        elapsed_ms: MAX_TICK_MS,
        reported_ms: u64::MAX,
        time_ms: 0,
        stalled_ms: 0,
        max_delay_ms: None,
    };
    commands.extend(vec![tick; 10]);
    commands.extend(["expired", "deleted-topic", "fork-0"].map(create_fork));
    for command in commands {
        cluster.commit(command).unwrap();
    }
    cluster.restart_catalog();

    let check_name = |name: &str, index, legacy_time_us| {
        let origin = RequestOrigin { legacy_time_us, ..RequestOrigin::new(ExchangeId(1), index) };
        cluster.catalog.check_name_not_reused(&origin, name.into())
    };
    for name in ["expired", "deleted-topic"] {
        assert_eq!(check_name(name, 0, 0), Err(CatalogError::Superseded));
        assert_eq!(check_name(name, cluster.catalog.get_index(), 0), Ok(()));
        assert_eq!(check_name(name, 0, 1001), Ok(()), "as in an entry of release 0.3");
    }
    assert_eq!(check_name("fork-0", 0, 0), Ok(()), "the history is bounded");

    cluster.commit(CatalogCommand::RaiseProtocolVersion { version: 5 }).unwrap();
    let current_index = cluster.catalog.get_index();
    for name in ["fork-0", "fork-1"] {
        for (index, expected) in
            [(0, Err(CatalogError::Superseded)), (current_index - 1000, Ok(()))]
        {
            let origin = RequestOrigin::new(ExchangeId(1), index);
            assert_eq!(cluster.catalog.check_name_not_reused(&origin, name.into()), expected);
        }
    }
}

#[test]
fn late_creation_that_found_the_name_taken_stays_refused_after_a_drop() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let create_fork = |connection_id| {
        let origin = Some(RequestOrigin::new(ExchangeId::new(connection_id, 0), 0));
        let fork = Box::new(describe_fork("what-if", topic_id, &[]));
        CatalogCommand::Guarded {
            guard: RequestGuard { origin, ..RequestGuard::default() },
            command: Box::new(CatalogCommand::CreateFork(fork)),
        }
    };
    cluster.commit(create_fork(2)).unwrap();
    assert_eq!(cluster.commit(create_fork(1)), Err(CatalogError::AlreadyExists));
    cluster.commit(CatalogCommand::Drop { name: "what-if".into(), expected_id: None }).unwrap();
    assert_eq!(cluster.commit(create_fork(1)), Err(CatalogError::Superseded));
}

#[test]
fn change_supersedes_the_earlier_requests_of_its_connection_but_not_the_later_ones() {
    const LATE: CatalogResult = Err(CatalogError::Superseded);
    for (version, connection_id, response_count, expected) in [
        (6, 1, u32::MAX - 1, LATE),
        (6, 1, u32::MAX, Ok(0)),
        (6, 1, 0, Ok(0)),
        (6, 2, 0, LATE),
        // A replica of release 0.3 takes it for another connection's.
        (5, 1, 0, LATE),
    ] {
        let (mut cluster, topic_id) = Cluster::with_chunks(0);
        cluster.commit(CatalogCommand::RaiseProtocolVersion { version }).unwrap();
        let fork = Box::new(describe_fork("what-if", topic_id, &[]));
        let fork_id = cluster.commit(CatalogCommand::CreateFork(fork)).unwrap();
        let mut renew_fork = |exchange_id| {
            let origin = Some(RequestOrigin::new(exchange_id, 0));
            let command =
                CatalogCommand::RenewForks { fork_ids: vec![fork_id], lease_ms: Some(5000) };
            let guard = RequestGuard { origin, ..RequestGuard::default() };
            cluster.commit(CatalogCommand::Guarded { guard, command: Box::new(command) })
        };
        renew_fork(ExchangeId::new(1, u32::MAX)).unwrap();
        assert_eq!(renew_fork(ExchangeId::new(connection_id, response_count)), expected);
    }
}

#[test]
fn failed_admin_login_revokes_only_the_promotions_that_started_before_its_event() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let start_promotion = |cluster: &mut Cluster, name| {
        let fork = Box::new(describe_fork(name, topic_id, &[]));
        let fork_id = cluster.commit(CatalogCommand::CreateFork(fork)).unwrap();
        let start = PromotionStart {
            fork_id,
            sender_name: forklog_api::CONFIG_ADMIN_NAME.into(),
            final_record_count: 1,
            ..PromotionStart::default()
        };
        cluster.commit(CatalogCommand::RecordPromotionStart(Box::new(start))).unwrap();
        fork_id
    };
    let earlier_fork_id = start_promotion(&mut cluster, "earlier");
    let origin = Some(RequestOrigin::new(ExchangeId(7), 0));
    let guard = RequestGuard { origin, ..RequestGuard::default() };
    let subject = Some(Subject::AdminLogin);
    cluster.commit(CatalogCommand::CloseRequest { guard, subject, outcome: Ok(()) }).unwrap();
    start_promotion(&mut cluster, "later");
    cluster.restart_catalog();

    assert_eq!(cluster.catalog.check_admin_login(None), (7, false));
    let revoked = cluster.catalog.list_revoked_promotions(forklog_api::CONFIG_ADMIN_NAME, 0);
    let revoked_ids = Vec::from_iter(revoked.iter().map(|(_, promotion)| promotion.fork_id));
    assert_eq!(revoked_ids, [earlier_fork_id]);
}
