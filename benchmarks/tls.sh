#!/usr/bin/env bash
# Runs one open-loop workload on three local nodes, without and with TLS and tokens.
# usage: tls.sh ESCROWD_EXECUTABLE [BENCH_FLAG...]
set -euo pipefail

escrowd=$1
shift
directory=$(mktemp -d)
node_pids=()

stop_nodes() {
  ((${#node_pids[@]} == 0)) || kill "${node_pids[@]}"
  wait
  node_pids=()
}
trap 'stop_nodes; rm -rf "$directory"' EXIT

cat >"$directory/workload.json" <<'JSON'
{"name": "tls", "seed": 1, "cluster": {"sites": 1, "nodes_per_site": 3},
 "pools": [{"count": 400, "limit": 60000}], "duration_s": 5, "streams": [{"rate": 10000}]}
JSON
"$escrowd" init --dir "$directory/cluster" --base-port "${BASE_PORT:-26000}" site=127.0.0.1,127.0.0.2,127.0.0.3 >/dev/null
cp "$directory/cluster/cluster.toml" "$directory/cluster/tls.toml"
sed '/^\[security\]/,/^$/d' "$directory/cluster/tls.toml" >"$directory/cluster/plaintext.toml"

for mode in plaintext tls; do
  config=(--config "$directory/cluster/$mode.toml")
  for node in site-0 site-1 site-2; do
    "$escrowd" serve "${config[@]}" --node "$node" --data-dir "$directory/$mode-$node" --watermark-dir "$directory" --log-level error &
    node_pids+=($!)
  done
  sleep 2
  echo "$mode"
  "$escrowd" bench "$directory/workload.json" "${config[@]}" --token-file "$directory/cluster/private/admin.token" "$@" 2>&1 |
    grep -E '^(WAIT|ordinary shows|Per answer|Verdict|Error)'
  stop_nodes
done
