#!/bin/bash
# Runs `forklog bench` against three nodes whose outgoing links are slower than the agents' demand.
# Usage, as root: measure_link.sh FORKLOG_BINARY MBIT_S QUEUE_MS [BENCH_ARGUMENTS...]
set -euo pipefail

if [[ $$ != 1 ]]; then
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
binary=$1 rate=$2 queue_ms=$3
shift 3
directory=$(mktemp --directory)
trap 'kill -KILL $(jobs -p); wait; rm -rf "$directory"' EXIT

mount -t tmpfs tmpfs /run
ip link set lo up
ip link add name switch up type bridge
ip address add 10.9.0.100/24 dev switch
for id in 1 2 3; do
  # The queue is in a router, where the node's TCP cannot see it, as in a switch or a hypervisor.
  ip netns add "node$id"
  ip netns add "router$id"
  ip link add name "port$id" up master switch type veth peer name uplink netns "router$id"
  ip -n "router$id" link add name downlink up type veth peer name eth0 netns "node$id"
  ip -n "router$id" link set uplink up
  ip -n "router$id" address add "10.9.0.$id/24" dev uplink
  ip -n "router$id" address add "10.9.$id.1/24" dev downlink
  ip netns exec "router$id" sysctl --quiet net.ipv4.ip_forward=1
  for peer_id in 1 2 3; do
    [[ $peer_id == "$id" ]] || ip -n "router$id" route add "10.9.$peer_id.0/24" via "10.9.0.$peer_id"
  done
  tc -n "router$id" qdisc add dev uplink root tbf rate "${rate}mbit" burst 70kb latency "${queue_ms}ms"
  ip route add "10.9.$id.0/24" via "10.9.0.$id"
  ip -n "node$id" link set lo up
  ip -n "node$id" link set eth0 up
  ip -n "node$id" address add "10.9.$id.2/24" dev eth0
  ip -n "node$id" route add default via "10.9.$id.1"
  ip netns exec "node$id" "$binary" server --set "node_id=$id" --set "data_dir=$directory/$id" \
    --set "kafka_address=10.9.$id.2:9092" --set "http_address=10.9.$id.2:9093" \
    --set "peer_address=10.9.$id.2:9094" --set insecure=true --set memory_limit_mb=512 \
    --set production_threads=1 --set fork_threads=2 \
    --set initial_nodes=1@10.9.1.2:9094,2@10.9.2.2:9094,3@10.9.3.2:9094 >&2 &
done
sleep 1
"$binary" cluster init --bootstrap-server 10.9.1.2:9092 >&2
"$binary" bench --profile freight --bootstrap-server 10.9.1.2:9092 --ingest-mb-s 6 --partitions 120 \
  --agents 300 --idle-forks 0 --history-mb 400 --replay-mb 30 --forks-per-minute 1000 --fork-records 100 "$@"
