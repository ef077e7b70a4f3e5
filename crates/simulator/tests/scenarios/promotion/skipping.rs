//! Promotions that leave out the keys in conflict.

use super::*;

/// The parent writes the fork's keys one at a time, before, during and after the promotion.
#[test]
fn record_is_skipped_exactly_if_the_parent_has_its_key_first() {
    const KEY_COUNT: i64 = 60;
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        let keys = Vec::from_iter((0..KEY_COUNT).map(|index| index.to_string()));
        let records = Vec::from_iter(keys.iter().map(String::as_str).zip(1000..));
        scenario.append_keyed(FORK, &records).await?;
        let write_parent = async {
            for (key, record_id) in keys.iter().zip(0..) {
                scenario.append_keyed(TOPIC, &[(key, record_id)]).await?;
            }
            anyhow::Ok(())
        };
        let client = Client::new(
            scenario.client.get_environment().clone(),
            scenario.client.get_config().clone(),
        );
        let request =
            PromotionRequest { skips_conflicts: true, ..create_request(FORK, ConflictCheck::Keys) };
        let (report, result) = join(client.promote_fork(&request), write_parent).await;
        let (report, ()) = (report?, result?);
        let skipped_count = report.skipped_record_count;
        assert!(
            report.status == PromotionStatus::Promoted && (1..KEY_COUNT).contains(&skipped_count),
            "{report:?}"
        );
        assert_eq!(list_conflicts(&report).len() as i64, skipped_count);

        scenario.restart_cluster().await?;
        assert_eq!(client.promote_fork(&request).await?, report);
        let promoted_ids = 1000 + skipped_count..1000 + KEY_COUNT;
        let expected = (0..skipped_count).chain(promoted_ids).chain(skipped_count..KEY_COUNT);
        scenario.check_records(TOPIC, expected).await?;
        scenario.check_records(FORK, (1000..1000 + KEY_COUNT).chain(0..KEY_COUNT)).await
    });
}
