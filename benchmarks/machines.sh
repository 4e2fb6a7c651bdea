#!/usr/bin/env bash
# Runs one checked trial on separate machines. Give every machine the same command, apart from HOST. They need
# synchronized clocks and no connection to a coordinator. Afterwards, collect each OUTPUT_DIRECTORY and run
# `escrowd bench merge` on the records. series.sh runs several trials in sequence.
#
# Usage: machines.sh init  HOSTS_FILE CLUSTER_DIRECTORY [INIT_FLAG...]
#        machines.sh trial HOSTS_FILE HOST START_TIME CLUSTER_DIRECTORY WORKLOAD [PART_FLAG...]
#        machines.sh floor HOSTS_FILE HOST START_TIME RATE [SERVE_FLAG...]
#        machines.sh duration WORKLOAD
#
# HOSTS_FILE has lines "HOST SITE ROLE", where ROLE is server or load. Its first site is the hot one. START_TIME is
# in Unix seconds. Each trial needs a cluster directory of its own, because its nodes start on empty disks.
# `floor` runs pathfloor in the hot site, at RATE requests per second in all. `duration` prints a trial's seconds.
set -euo pipefail

: "${ESCROWD:=bin/escrowd}" "${ESCROWD_SERVER:=$ESCROWD}" "${PATHFLOOR:=bin/pathfloor}"
: "${DATA_DIRECTORY:=/var/tmp/escrowd-trial}" "${OUTPUT_DIRECTORY:=trial-output}"
: "${SCALE:=1}" "${PARTS_PER_HOST:=1}" "${NODES_PER_HOST:=1}" "${ROUTING:=adaptive}" "${FLOOR_CLIENT_COUNT:=42}" "${FLOOR_PORT:=7300}"
# FAULT is KILL or STOP, which one server of the hot site gets from 8 s into the traffic to its end, or the seconds
# for which one server in ten stops after every 100 ms.
: "${FAULT:=}"
# SERVER_ENVIRONMENT holds assignments such as GOMAXPROCS=1. BOOTSTRAP=false is for a baseline without that command.
# AUDIT_DURING_TRAFFIC=true repeats the audit of every pool for as long as the traffic lasts.
: "${INIT_FLAGS:=}" "${SERVER_ENVIRONMENT:=}" "${BOOTSTRAP:=true}" "${AUDIT_DURING_TRAFFIC:=false}"
# Seconds from START_TIME to the traffic, from its end to the closing audit, and from then until the servers stop.
# `bench merge` rejects an audit that starts while a part still waits for responses.
: "${TRAFFIC_OFFSET:=20}" "${DRAIN_SECONDS:=4}" "${AUDIT_SECONDS:=12}"
cleanup_seconds=2

# Sets the seconds after START_TIME of each phase of the workload $1.
set_offsets() {
  traffic_end_offset=$((TRAFFIC_OFFSET + $(grep -oP '"duration_s":\s*\K\d+' "$1")))
  audit_offset=$((traffic_end_offset + DRAIN_SECONDS))
  stop_offset=$((audit_offset + AUDIT_SECONDS))
}

if [[ $1 == duration ]]; then
  set_offsets "$2"
  echo $((stop_offset + cleanup_seconds))
  exit
fi
action=$1 hosts_file=$2
shift 2
# shellcheck source=benchmarks/hosts.sh
source "$(dirname "$0")/hosts.sh"

run_until() { timeout -s KILL "$(get_remaining_seconds "$1")" "${@:2}"; }

init_cluster() {
  local layout=() site flags
  read -ra flags <<<"$INIT_FLAGS"
  for site in "${sites[@]}"; do layout+=("$site=$(list_hosts "$site" server | paste -sd ,)"); done
  "$ESCROWD" init --dir "$1" --nodes-per-host "$NODES_PER_HOST" "${flags[@]}" "${@:2}" "${layout[@]}"
}

# Applies FAULT to the processes "$@", if this host is among its targets.
inject_fault() {
  case $FAULT in
  '') ;;
  KILL | STOP)
    [[ $site == "${sites[0]}" && $host_index == 3 ]] || return 0
    sleep_until $((TRAFFIC_OFFSET + 8))
    kill -s "$FAULT" "$@"
    [[ $FAULT == KILL ]] || { sleep_until "$traffic_end_offset" && kill -s CONT "$@"; }
    ;;
  *)
    ((host_index % 10 == 3)) || return 0
    sleep_until $((TRAFFIC_OFFSET - 2))
    while ((EPOCHSECONDS < start_time + audit_offset)) && kill -s STOP "$@" && sleep "$FAULT" && kill -s CONT "$@"; do sleep 0.1; done
    ;;
  esac
}

serve_nodes() {
  local config=$1/cluster.toml node pids=() environment
  read -ra environment <<<"$SERVER_ENVIRONMENT"
  while read -r node; do
    env "${environment[@]}" "$ESCROWD_SERVER" serve --config "$config" --node "$node" --data-dir "$data_directory/$node" \
      --watermark-dir "$watermark_directory" 2>>"$OUTPUT_DIRECTORY/nodes.log" &
    pids+=($!)
  done < <(list_nodes "$1")
  inject_fault "${pids[@]}" &
  {
    sleep_until "$stop_offset"
    kill -s KILL "${pids[@]}" || true # FAULT may have killed them.
    wait
  } 2>/dev/null
}

# Runs the command "${@:3}" until $2 seconds after START_TIME, and logs its times as step $1.
run_step() {
  local started_at=$EPOCHREALTIME exit_code=0
  run_until "${@:2}" 2>>"$OUTPUT_DIRECTORY/$1.log" >/dev/null || exit_code=$?
  awk -v step="$1" -v code=$exit_code -v origin="$start_time" -v start="$started_at" -v end="$EPOCHREALTIME" \
    'BEGIN { printf "step=%s start_s=%.1f end_s=%.1f exit_code=%d\n", step, start - origin, end - origin, code }' >>"$OUTPUT_DIRECTORY/steps.log"
}

# Runs the steps that one load host does for all, up to the end of the traffic.
prepare_cluster() {
  set_remote_flags "$1"
  sleep 3
  if $BOOTSTRAP; then run_step bootstrap "$TRAFFIC_OFFSET" "$ESCROWD_SERVER" cluster bootstrap "${remote_flags[@]}"; fi
  run_step setup "$TRAFFIC_OFFSET" "$ESCROWD" bench setup "${run_flags[@]}"
  sleep_until "$TRAFFIC_OFFSET"
  while $AUDIT_DURING_TRAFFIC && ((EPOCHSECONDS < start_time + traffic_end_offset)); do
    run_step audit-all "$audit_offset" "$ESCROWD" pool audit-all "${remote_flags[@]}"
    sleep 0.1
  done
}

send_load() {
  local run_flags=("$2" --scale "$SCALE" --run trial --config "$1/cluster.toml" --token-file "$1/private/admin.token")
  local is_first=false part_index part
  [[ $site != "${sites[0]}" || $host_index != 0 ]] || is_first=true
  if $is_first; then prepare_cluster "$1" & fi
  sleep_until $((TRAFFIC_OFFSET / 3))
  for ((part_index = 0; part_index < PARTS_PER_HOST; part_index++)); do
    part=$((host_index * PARTS_PER_HOST + part_index + 1))
    run_step "$site-$part" "$stop_offset" "$ESCROWD" bench part "${run_flags[@]}" --drain-timeout "$((AUDIT_SECONDS / 2))s" --clock-skew 50ms "${@:3}" \
      --start-at $((start_time + TRAFFIC_OFFSET)) --site "$site" --part "$part/$((host_count * PARTS_PER_HOST))" \
      --output "$OUTPUT_DIRECTORY/$site-$part.record" &
  done
  wait
  if $is_first; then
    sleep_until "$audit_offset"
    run_step audit "$stop_offset" "$ESCROWD" bench audit "${run_flags[@]}" --output "$OUTPUT_DIRECTORY/audit.record"
  fi
}

run_floor() {
  local addresses node_index client_count=$(((FLOOR_CLIENT_COUNT + host_count - 1) / host_count))
  [[ $site == "${sites[0]}" ]] || return 0
  addresses=$(for ((node_index = 0; node_index < NODES_PER_HOST; node_index++)); do
    list_hosts "$site" server | sed "s/\$/:$((FLOOR_PORT + node_index))/"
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
select_host "$1"
start_time=$2
shift 2
mkdir -p "$DATA_DIRECTORY" "$OUTPUT_DIRECTORY"
data_directory=$(mktemp -d -p "$DATA_DIRECTORY")
watermark_directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$data_directory" "$watermark_directory"' EXIT
sleep_until 0
case $action-$role in
floor-*) run_floor "$@" ;;
trial-server) set_offsets "$2" && serve_nodes "$@" ;;
trial-load) set_offsets "$2" && send_load "$@" ;;
*) echo "action=$action or role=$role is unknown" >&2 && exit 2 ;;
esac
