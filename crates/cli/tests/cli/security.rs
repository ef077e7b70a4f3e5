//! The commands for users and branches, and failover, with TLS on every port.

use std::process::Command;

use serde_json::json;

use crate::support::{
    CommandRunner, TestCluster, expect_error, expect_success, set_input, wait_until,
};

fn create_runner(cluster: &TestCluster, token_file: &std::path::Path) -> CommandRunner {
    let description = cluster.nodes.get_description();
    let ca_file = description.ca_file.as_ref().unwrap().display();
    let (servers, token_file) = (&description.bootstrap_servers, token_file.display());
    CommandRunner {
        bootstrap_servers: format!("{servers} --ca-file {ca_file} --token-file {token_file}"),
    }
}

#[test]
fn secure_cluster_serves_users_through_the_loss_of_each_node() {
    let mut cluster = TestCluster::start_secure(3, &[]);
    let admin =
        create_runner(&cluster, cluster.nodes.get_description().admin_token_file.as_ref().unwrap());
    cluster.runner.expect_error("topic list", "--ca-file");
    let mut check = Command::new(env!("CARGO_BIN_EXE_forklog"));
    check.args(["server", "--check", "--set", "tls_key_file=/dev/null", "--config"]);
    expect_error(check.arg(cluster.nodes.get_directory().join("node-1.toml")), "private key");
    admin.run_text("topic create events");
    admin.expect_error("user create planner --role agent --write events", "only read grants");
    admin.expect_error("user create admin --role admin", "admin_password_hash");
    admin.expect_error("user create router --role service --read a*b", "a pattern is");
    admin.expect_error("user create router --role service --quota tail=1", "no quota is named");
    let mut create =
        admin.create_command("user create router --role service --read events --password-stdin");
    expect_success(set_input(&mut create, "\u{feff}a-password-from-the-vault \r\n"));
    let token_path = cluster.nodes.get_directory().join("router.token");
    std::fs::write(&token_path, "router:a-password-from-the-vault\n").unwrap();
    let service = create_runner(&cluster, &token_path);
    service.expect_error("user list", "takes an administrator");

    admin.run_text("user alter router --write event* --quota tails=5");
    let user = service.run_json("user describe");
    assert_eq!(
        user["settings"]["grants"],
        json!({"read": ["events"], "write": ["event*"], "manage": [], "groups": []})
    );
    assert_eq!(user["effective_quotas"]["tails"], 5);

    for node_id in 1..=3 {
        cluster.nodes.kill_node(node_id).unwrap();
        service.produce_lines("events", format!("{node_id}\n"));
        std::fs::remove_dir_all(
            &cluster.nodes.get_description().nodes[node_id as usize - 1].data_dir,
        )
        .unwrap();
        cluster.nodes.restart_node(node_id).unwrap();
        cluster.nodes.wait_until_ready().unwrap();
    }
    service.run_text("branch create storm --topics events --offsets events=0:2");
    assert_eq!(service.consume_lines("storm:events"), "1\n2\n");
    assert_eq!(service.run_json("branch list")[0]["owner"], "router");

    admin.run_text("user drop router");
    service.expect_error("topic list", "the user name or the password is wrong");
    let log = admin.run_text("audit");
    let actions: Vec<_> = log.lines().map(|line| line.split("  ").nth(3).unwrap()).collect();
    assert_eq!(
        actions,
        ["topic.create", "user.create", "user.alter", "branch.create", "user.drop"]
    );
}

#[test]
fn empty_secure_nodes_form_a_cluster_on_the_request_of_an_administrator() {
    let mut cluster = TestCluster::start_secure(3, &[]);
    let description = cluster.nodes.get_description().clone();
    for node in &description.nodes {
        cluster.nodes.kill_node(node.node_id).unwrap();
        std::fs::remove_dir_all(&node.data_dir).unwrap();
    }
    (1..=3).for_each(|node_id| cluster.nodes.restart_node(node_id).unwrap());

    let admin = create_runner(&cluster, &description.admin_token_file.unwrap());
    let status = wait_until("a node answers", || {
        admin.create_command("cluster status").output().ok().filter(|o| o.status.success())
    });
    assert!(String::from_utf8(status.stdout).unwrap().contains("`forklog cluster init`"));
    assert_eq!(admin.run_json("cluster init"), json!({"is_new": true, "node_ids": [1, 2, 3]}));
    admin.run_text("topic create events");
    assert!(admin.run_text("cluster init").starts_with("The cluster already exists"));
    admin.produce_lines("events", "a\n");
}
