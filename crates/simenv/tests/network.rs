use std::io::ErrorKind;
use std::time::Duration;

use forklog_env::Stream;
use forklog_simenv::{FrameFaults, Host, Simulation, run_test};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the client and the server, each with its end of a connection to port 1.
async fn connect_hosts(simulation: &Simulation) -> [(Host, Box<dyn Stream>); 2] {
    let (client, server) = (simulation.add_host("client"), simulation.add_host("server"));
    let mut listener = server.start_process().network.listen("server:1").await.unwrap();
    let client_stream = client.start_process().network.connect("server:1").await.unwrap();
    [(client, client_stream), (server, listener.accept().await.unwrap().0)]
}

#[test]
fn stream_blocks_its_writer_and_delivers_all_bytes_in_order() {
    run_test(0, async |simulation| {
        let [(_, mut writer), (_, mut reader)] = connect_hosts(&simulation).await;
        let sent: Vec<u8> = (0..300_000u32).flat_map(u32::to_be_bytes).collect();
        let mut write = Box::pin(async {
            writer.write_all(&sent).await.unwrap();
            writer.shutdown().await.unwrap();
        });
        assert!(timeout(TIMEOUT, &mut write).await.is_err());
        let mut received = Vec::new();
        futures::future::join(write, reader.read_to_end(&mut received)).await.1.unwrap();
        assert!(received == sent);
    });
}

#[test]
fn one_way_partition_stalls_one_direction_until_it_resumes_or_resets() {
    for (reset_probability, expected) in [(0.0, Ok(1)), (1.0, Err(ErrorKind::ConnectionReset))] {
        run_test(0, async |simulation| {
            let [(client, mut left), (server, mut right)] = connect_hosts(&simulation).await;
            simulation.get_network().block_link(&client, &server);
            left.write_u8(1).await.unwrap();
            right.write_u8(2).await.unwrap();
            assert_eq!(left.read_u8().await.unwrap(), 2);
            assert!(timeout(TIMEOUT, right.read_u8()).await.is_err());
            simulation.get_network().heal_links(reset_probability);
            assert_eq!(right.read_u8().await.map_err(|error| error.kind()), expected);
        });
    }
}

#[test]
fn kill_closes_connections_and_refuses_new_ones() {
    run_test(0, async |simulation| {
        let [(client, mut stream), (server, _server_stream)] = connect_hosts(&simulation).await;
        server.kill_process();
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        let result = client.start_process().network.connect("server:1").await;
        assert_eq!(result.err().unwrap().kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn power_loss_is_silent_until_the_rebooted_host_receives_data() {
    run_test(0, async |simulation| {
        let [(_, mut stream), (server, _server_stream)] = connect_hosts(&simulation).await;
        server.cut_power();
        stream.write_u8(1).await.unwrap();
        assert!(timeout(TIMEOUT, stream.read_u8()).await.is_err());
        server.start_process();
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn frame_faults_apply_only_to_datagram_frames() {
    run_test(0, async |simulation| {
        simulation.get_network().mark_framed_port(1);
        simulation.get_network().set_frame_faults(FrameFaults {
            drop_probability: 0.2,
            duplicate_probability: 0.2,
            delay_probability: 0.2,
            max_delay_ms: 50,
        });
        let [(_, mut writer), (_, mut reader)] = connect_hosts(&simulation).await;
        for (sequence, kind) in (0..100).flat_map(|sequence| [(sequence, 0), (sequence, 1)]) {
            writer.write_u32(2).await.unwrap();
            writer.write_all(&[kind, sequence]).await.unwrap();
        }
        let (mut frame, mut sequences_by_kind) = ([0; 6], [Vec::new(), Vec::new()]);
        while timeout(TIMEOUT, reader.read_exact(&mut frame)).await.is_ok() {
            assert_eq!(frame[..4], [0, 0, 0, 2]);
            sequences_by_kind[frame[4] as usize].push(frame[5]);
        }
        let [ordered, mut datagrams] = sequences_by_kind;
        assert_eq!(ordered, Vec::from_iter(0..100));
        assert!(!datagrams.is_sorted());
        let received_count = datagrams.len();
        datagrams.sort_unstable();
        datagrams.dedup();
        assert!(datagrams.len() < received_count.min(100));
    });
}
