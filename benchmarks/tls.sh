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
base_port=${BASE_PORT:-26000}

for mode in plaintext tls; do
  cluster=$directory/$mode
  "$escrowd" init --dir "$cluster" --base-port "$base_port" site=127.0.0.1,127.0.0.2,127.0.0.3 >/dev/null
  url_flags=(--url "https://127.0.0.1:$base_port" --ca-file "$cluster/credentials/ca.pem")
  if [[ $mode == plaintext ]]; then
    sed -i '/^\[security\]/,/^$/d' "$cluster/cluster.toml"
    url_flags=(--url "http://127.0.0.1:$base_port")
  fi
  for node in site-0 site-1 site-2; do
    "$escrowd" serve --config "$cluster/cluster.toml" --node "$node" --data-dir "$cluster/$node" --watermark-dir "$cluster" --log-level error &
    node_pids+=($!)
  done
  cluster_flags=(--config "$cluster/cluster.toml" --token-file "$cluster/private/admin.token")
  "$escrowd" cluster bootstrap "${cluster_flags[@]}" "${url_flags[@]}" >/dev/null
  echo "$mode"
  "$escrowd" bench "$directory/workload.json" "${cluster_flags[@]}" "$@" 2>&1 | grep -E '^(WAIT|ordinary shows|Per answer|Verdict|Error)'
  stop_nodes
done
