//! Consumer lag.

use forklog_api::{AdminRequest, AdminResponse};

use crate::scenario::*;

#[test]
fn lag_counts_the_readable_records_after_each_committed_offset() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..50).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_records(FORK, 50..70).await?;
        scenario
            .client
            .commit_group_offsets("readers", &[(get_partition(TOPIC), 10)].into())
            .await?;
        scenario
            .client
            .commit_group_offsets("testers", &[(get_partition(FORK), 45)].into())
            .await?;
        let get_lags = async |group_id: &str| {
            let request = AdminRequest::GetGroupLag { group_id: group_id.into() };
            let AdminResponse::GetGroupLag(lags) = scenario.client.execute_admin(request).await?
            else {
                anyhow::bail!("expected the lag of {group_id}");
            };
            Ok(Vec::from_iter(lags.into_iter().map(|lag| (lag.topic, lag.end_offset, lag.lag))))
        };
        assert_eq!(get_lags("readers").await?, [(TOPIC.into(), 50, 40)]);
        assert_eq!(get_lags("testers").await?, [(FORK.into(), 70, 25)]);
        assert_eq!(get_lags("readers-2").await?, []);

        scenario.client.delete_records(&get_partition(TOPIC), 30).await?;
        scenario.client.delete_topic(FORK).await?;
        assert_eq!(get_lags("readers").await?, [(TOPIC.into(), 50, 20)]);
        assert_eq!(get_lags("testers").await?, []);
        Ok(())
    });
}
