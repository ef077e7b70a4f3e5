use std::sync::Arc;
use std::time::Duration;

use forklog_env::{Environment, Pool};
use forklog_simenv::{run_simulation, run_test};
use parking_lot::Mutex;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::sleep;

fn spawn_ticker(environment: &Environment) -> UnboundedReceiver<()> {
    let (sender, receiver) = unbounded_channel();
    environment.spawn(Pool::Production, async move {
        while sender.send(()).is_ok() {
            sleep(Duration::from_millis(10)).await;
        }
    });
    receiver
}

#[test]
fn paused_process_runs_no_task_until_it_resumes() {
    run_test(0, async |simulation| {
        let host = simulation.add_host("host");
        let mut ticks = spawn_ticker(&host.start_process());
        host.set_paused(true);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(ticks.try_recv(), Err(TryRecvError::Empty));
        host.set_paused(false);
        assert_eq!(ticks.recv().await, Some(()));
    });
}

#[test]
fn stop_node_drops_all_tasks_and_records_the_reason() {
    run_test(0, async |simulation| {
        let host = simulation.add_host("host");
        let environment = host.start_process();
        let mut ticks = spawn_ticker(&environment);
        ticks.recv().await.unwrap();
        environment.runtime.stop_node("sync failed");
        assert_eq!(ticks.recv().await, None);
        assert_eq!(spawn_ticker(&environment).recv().await, None);
        assert_eq!(host.get_stop_reason().as_deref(), Some("sync failed"));
    });
}

#[test]
fn clock_offset_moves_one_wall_clock() {
    run_test(0, async |simulation| {
        let hosts = ["left", "right"].map(|name| simulation.add_host(name));
        hosts[0].set_clock_offset_ms(-500);
        let [left_ms, right_ms] = hosts.map(|host| host.start_process().get_wall_time_ms());
        assert_eq!(left_ms, right_ms - 500);
    });
}

#[test]
fn panic_in_a_task_fails_the_run_with_its_seed() {
    let result = run_simulation(42, async |simulation| {
        let environment = simulation.add_host("host").start_process();
        environment.spawn_with_handle(Pool::Fork, async { panic!("broken invariant") }).forget();
        sleep(Duration::from_secs(1)).await;
    });
    let message = result.unwrap_err().to_string();
    assert!(message.contains("seed 42") && message.contains("broken invariant"), "{message}");
}

#[test]
fn interleaving_and_trace_hash_depend_only_on_the_seed() {
    let run_seed = |seed| {
        run_test(seed, async |simulation| {
            let environment = simulation.add_host("host").start_process();
            let order = Arc::new(Mutex::new(Vec::new()));
            let tasks = (0..50).map(|index| {
                let order = order.clone();
                environment.spawn_with_handle(Pool::Fork, async move { order.lock().push(index) })
            });
            futures::future::join_all(tasks).await;
            (order.lock().clone(), simulation.get_trace_hash())
        })
    };
    assert_eq!(run_seed(1), run_seed(1));
    assert_ne!(run_seed(1).0, run_seed(2).0);
    assert_ne!(run_seed(1).1, run_seed(2).1);
}
