//! A trim during the creation of a rerun.

use futures::future::join;

use super::*;

/// A creation takes less. The last trims come many times later.
const MAX_DELAY_MS: u64 = 16;

#[test]
fn rerun_has_its_input_without_a_copied_offset_or_is_refused() {
    run_scenario(async |production| {
        let topics = Vec::from_iter((0..2 * MAX_DELAY_MS).map(|index| format!("input-{index}")));
        for topic in &topics {
            production.client.create_topic(topic, 1, &[]).await?;
            production.append_records(topic, 0..1).await?;
        }
        commit_offset(production, GROUP, 0).await?;
        let time_ms = wait_for_point(production).await;
        let deleter = production.with_client_id("deleter");
        let mut created_count = 0;
        for (delay_ms, topic) in (0..).zip(&topics) {
            production.append_records(topic, 1..3).await?;
            deleter.append_records(topic, 3..4).await?;
            let mut options = create_options(&format!("rerun-{delay_ms}"), &[TOPIC], time_ms);
            options["rerun_topics"] = json!([topic]);
            let create = async {
                sleep(Duration::from_millis(MAX_DELAY_MS / 2)).await;
                create_branch(production, options).await
            };
            let delete = async {
                sleep(Duration::from_millis(delay_ms * delay_ms / 4)).await;
                deleter.client.delete_records(&get_partition(topic), 2).await
            };
            let (branch, deletion) = join(create, delete).await;
            deletion?;
            match branch {
                Ok(branch) => {
                    branch.check_records(topic, 0..4).await?;
                    created_count += 1;
                }
                Err(error) => assert!(error.to_string().contains("at the branch point"), "{error}"),
            }
        }
        assert!((1..topics.len()).contains(&created_count), "{created_count} reruns");
        Ok(())
    });
}
