#!/usr/bin/env bash
# Runs one checked trial on separate machines. Give every machine the same command, apart from HOST. They need
# synchronized clocks and no connection to a coordinator. Afterwards, collect each OUTPUT_DIRECTORY and run
# `escrowd bench merge` on the records.
#
# Usage: machines.sh init  HOSTS_FILE CLUSTER_DIRECTORY [INIT_FLAG...]
#        machines.sh trial HOSTS_FILE HOST START_TIME CLUSTER_DIRECTORY WORKLOAD [PART_FLAG...]
#        machines.sh floor HOSTS_FILE HOST START_TIME RATE [SERVE_FLAG...]
#
# HOSTS_FILE has lines "HOST SITE ROLE", where ROLE is server or load. Its first site is the hot one. START_TIME is
# in Unix seconds. Each trial needs a cluster directory of its own, because its nodes start on empty disks.
# `floor` runs pathfloor in the hot site, at RATE requests per second in all.
set -euo pipefail

: "${ESCROWD:=bin/escrowd}" "${ESCROWD_SERVER:=$ESCROWD}" "${PATHFLOOR:=bin/pathfloor}"
: "${DATA_DIRECTORY:=/var/tmp/escrowd-trial}" "${OUTPUT_DIRECTORY:=trial-output}"
: "${SCALE:=1}" "${PARTS_PER_HOST:=1}" "${NODES_PER_HOST:=1}" "${ROUTING:=adaptive}" "${FLOOR_CLIENT_COUNT:=42}"
# FAULT is KILL or STOP, which one server of the hot site gets 8 s into the traffic, or the seconds for which one
# server in ten stops after every 100 ms.
: "${FAULT:=}"
# Seconds after START_TIME at which the traffic starts, the audit starts, and the servers stop.
# AUDIT_OFFSET must follow the end of the parts on every host, or a late release is reported as a lost unit.
: "${TRAFFIC_OFFSET:=20}" "${AUDIT_OFFSET:=55}" "${STOP_OFFSET:=62}"

action=$1 hosts_file=$2
shift 2
mapfile -t sites < <(awk '!seen[$2]++ { print $2 }' "$hosts_file")

# Prints the hosts of site $1 that have role $2.
list_hosts() { awk -v site="$1" -v role="$2" '$2 == site && $3 == role { print $1 }' "$hosts_file"; }

# Prints the seconds that remain until $1 seconds after START_TIME, and at least a millisecond.
get_remaining_seconds() {
  awk -v end=$((start_time + $1)) -v now="$EPOCHREALTIME" 'BEGIN { print (end - now > 0.001 ? end - now : 0.001) }'
}

run_until() { timeout -s KILL "$(get_remaining_seconds "$1")" "${@:2}"; }

init_cluster() {
  local layout=() site
  for site in "${sites[@]}"; do layout+=("$site=$(list_hosts "$site" server | paste -sd ,)"); done
  "$ESCROWD" init --dir "$1" --nodes-per-host "$NODES_PER_HOST" "${@:2}" "${layout[@]}"
}

# Applies FAULT to the process $1, if this host is among its targets.
inject_fault() {
  case $FAULT in
  '') ;;
  KILL | STOP)
    [[ $site == "${sites[0]}" && $host_index == 3 ]] || return 0
    sleep "$(get_remaining_seconds $((TRAFFIC_OFFSET + 8)))"
    kill -s "$FAULT" "$1"
    ;;
  *)
    ((host_index % 10 == 3)) || return 0
    sleep "$(get_remaining_seconds $((TRAFFIC_OFFSET - 2)))"
    while kill -s STOP "$1" && sleep "$FAULT" && kill -s CONT "$1"; do sleep 0.1; done
    ;;
  esac
}

serve_nodes() {
  local config=$1/cluster.toml node pids=()
  while read -r node; do
    "$ESCROWD_SERVER" serve --config "$config" --node "$node" --data-dir "$data_directory/$node" 2>"$OUTPUT_DIRECTORY/$node.log" &
    pids+=($!)
    inject_fault $! &
  done < <(awk -F "'" -v host="$host" '/^name/ { name = $2 } /^host/ && $2 == host { print name }' "$config")
  sleep "$(get_remaining_seconds "$STOP_OFFSET")"
  kill -s KILL "${pids[@]}"
  wait
}

send_load() {
  local arguments=("$2" --scale "$SCALE" --run trial --config "$1/cluster.toml" --token-file "$1/private/admin.token")
  local is_first=false part_index part
  [[ $site != "${sites[0]}" || $host_index != 0 ]] || is_first=true
  if $is_first; then
    sleep 3
    run_until "$TRAFFIC_OFFSET" "$ESCROWD" bench setup "${arguments[@]}" &>"$OUTPUT_DIRECTORY/setup.log" &
  fi
  sleep "$(get_remaining_seconds $((TRAFFIC_OFFSET / 3)))"
  for ((part_index = 0; part_index < PARTS_PER_HOST; part_index++)); do
    part=$((host_index * PARTS_PER_HOST + part_index + 1))
    run_until "$STOP_OFFSET" "$ESCROWD" bench part "${arguments[@]}" "${@:3}" --clock-skew 50ms \
      --start-at $((start_time + TRAFFIC_OFFSET)) --site "$site" --part "$part/$((host_count * PARTS_PER_HOST))" \
      --output "$OUTPUT_DIRECTORY/$site-$part.record" &>"$OUTPUT_DIRECTORY/$site-$part.part.log" &
  done
  wait
  if $is_first; then
    sleep "$(get_remaining_seconds "$AUDIT_OFFSET")"
    run_until "$STOP_OFFSET" "$ESCROWD" bench audit "${arguments[@]}" --output "$OUTPUT_DIRECTORY/audit.record" &>"$OUTPUT_DIRECTORY/audit.log"
  fi
}

run_floor() {
  local addresses node_index client_count=$(((FLOOR_CLIENT_COUNT + host_count - 1) / host_count))
  [[ $site == "${sites[0]}" ]] || return 0
  addresses=$(for ((node_index = 0; node_index < NODES_PER_HOST; node_index++)); do
    list_hosts "$site" server | sed "s/\$/:$((7300 + node_index))/"
  done | paste -sd ,)
  if [[ $role == load ]]; then
    run_until 16 "$PATHFLOOR" load -addresses "$addresses" -routing "$ROUTING" -rate $(($1 / host_count)) -clients "$client_count" \
      -first-client $((host_index * client_count)) -start-at $((start_time + 4)) | tee "$OUTPUT_DIRECTORY/floor.txt"
    return
  fi
  for ((node_index = 0; node_index < NODES_PER_HOST; node_index++)); do
    run_until 16 "$PATHFLOOR" serve -addresses "$addresses" -index $((node_index * host_count + host_index)) \
      -wal "$data_directory/$node_index.wal" "${@:2}" &
  done
  wait
}

if [[ $action == init ]]; then
  init_cluster "$@"
  exit
fi
host=$1 start_time=$2
shift 2
read -r site role < <(awk -v host="$host" '$1 == host { print $2, $3 }' "$hosts_file")
host_count=$(list_hosts "$site" "$role" | wc -l)
host_index=$(($(list_hosts "$site" "$role" | grep -nxF "$host" | cut -d : -f 1) - 1))
mkdir -p "$DATA_DIRECTORY" "$OUTPUT_DIRECTORY"
data_directory=$(mktemp -d -p "$DATA_DIRECTORY")
trap 'rm -rf "$data_directory"' EXIT
sleep "$(get_remaining_seconds 0)"
case $action-$role in
floor-*) run_floor "$@" ;;
trial-server) serve_nodes "$@" ;;
trial-load) send_load "$@" ;;
*) echo "action=$action or role=$role is unknown" >&2 && exit 2 ;;
esac
