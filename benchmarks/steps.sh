#!/usr/bin/env bash
# Runs a large workload on separate machines, one step at a time. Give every machine the same command, apart from HOST, and
# start a step once the last has ended everywhere. Unlike a trial of machines.sh, it needs no estimate of each step's time.
#
# Usage: steps.sh STEP HOSTS_FILE HOST CLUSTER_DIRECTORY [ARGUMENT...]
#
#   start                           Servers start their nodes in the background, on the data that they have.
#   bootstrap                       The first load host starts a new cluster's shards.
#   setup  RUN WORKLOAD             The first load host creates the pools.
#   load   RUN WORKLOAD START_TIME [PART_FLAG...]
#                                   Load hosts send their parts from START_TIME, in Unix seconds. With FAULTS=true, servers fail in turn.
#                                   Every machine samples its time shares in the background, until `report`.
#   report RUN WORKLOAD             The first load host audits the pools, downloads the records, checks them and prints the summary.
#   destroy START_TIME              The first load host sends orders from START_TIME. After 5 s, the first site's nodes restart on empty disks.
#   recover                         The first load host recovers and settles that site, prints the times, and checks the latest orders.
#   stop                            Servers kill their nodes and delete their data.
#
# HOSTS_FILE and CLUSTER_DIRECTORY are those of `machines.sh init`. One cluster can serve several runs.
set -euo pipefail

: "${ESCROWD:=bin/escrowd}" "${DATA_DIRECTORY:=/var/tmp/escrowd-steps}" "${OUTPUT_DIRECTORY:=steps-output}" "${PARTS_PER_HOST:=1}"
# Records take gigabytes, so they stay apart from the logs and reports. All hosts serve them on RECORD_PORT during `report`.
: "${RECORD_DIRECTORY:=/var/tmp/escrowd-records}" "${RECORD_PORT:=7390}"
# RUN_FLAGS holds the flags that change the workload, such as --scale, and must be the same in setup, load and report.
: "${RUN_FLAGS:=}" "${FAULTS:=false}"
fault_interval=10 fault_seconds=5

step=$1 hosts_file=$2 cluster_directory=$4
# shellcheck source=benchmarks/hosts.sh
source "$(dirname "$0")/hosts.sh"
select_host "$3"
shift 4
data_directory=$DATA_DIRECTORY/$host
first_load_host=$(list_hosts "${sites[0]}" load | head -n 1)
[[ $host == "$first_load_host" ]] && role=first
mkdir -p "$OUTPUT_DIRECTORY"
# shellcheck source=benchmarks/site_loss.sh
source "$(dirname "$0")/site_loss.sh"

start_nodes() {
  local node
  mkdir -p "$data_directory" "/dev/shm/escrowd-steps-$host"
  for node in $(list_nodes "$cluster_directory"); do
    "$ESCROWD" serve --config "$cluster_directory/cluster.toml" --node "$node" --data-dir "$data_directory/$node" \
      --watermark-dir "/dev/shm/escrowd-steps-$host" &>>"$OUTPUT_DIRECTORY/$node.log" </dev/null &
    echo $! >"/dev/shm/escrowd-steps-$host/$node.pid"
    disown
  done
}

# Sends the signal $1 to this host's nodes that still run.
signal_nodes() {
  local node pid
  for node in $(list_nodes "$cluster_directory"); do
    pid=$(cat "/dev/shm/escrowd-steps-$host/$node.pid")
    if grep -qsF "$data_directory/$node" "/proc/$pid/cmdline"; then kill -s "$1" "$pid"; fi
  done
}

destroy_nodes() { signal_nodes KILL && sleep 1 && rm -rf "$data_directory" "/dev/shm/escrowd-steps-$host"; }

# Follows the periodic faults of the record workloads: the sites take turns, and kills alternate with pauses.
inject_faults() {
  local index fault_start duration
  duration=$(grep -oP '"duration_s":\s*\K\d+' "$1")
  for ((index = 0; (fault_start = fault_interval / 2 + index * fault_interval) < duration; index++)); do
    [[ $site == "${sites[index % ${#sites[@]}]}" && $host_index == $(((3 + 7 * index) % host_count)) ]] || continue
    sleep_until "$fault_start"
    if ((index % 2 == 0)); then signal_nodes KILL; else signal_nodes STOP; fi
    sleep_until $((fault_start + fault_seconds))
    if ((index % 2 == 0)); then start_nodes; else signal_nodes CONT; fi
  done
}

set_run() {
  run=$1 record_directory=$RECORD_DIRECTORY/$host/$1
  read -ra run_flags <<<"$RUN_FLAGS"
  run_flags+=("$2" --run "$1" --config "$cluster_directory/cluster.toml" --token-file "$cluster_directory/private/admin.token" --skip-faults)
}

# Samples this machine, and the processes whose files NAME.pid are in the directory $1.
start_sampler() {
  mkdir -p "$record_directory"
  "$ESCROWD" bench sample "${run_flags[@]}" --start-at "$start_time" --drain-timeout 10m --machine "$host" --pid-dir "$1" \
    --output "$record_directory/machine-$host.record" &>"$OUTPUT_DIRECTORY/$run-machine-$host.log" </dev/null &
  echo $! >"$record_directory.sampler"
  disown
}

# Waits until the sampler has written its record.
stop_sampler() {
  local pid
  pid=$(cat "$record_directory.sampler")
  if grep -qsF "$record_directory/machine-$host.record" "/proc/$pid/cmdline"; then
    kill "$pid"
    while grep -qsF "$record_directory/machine-$host.record" "/proc/$pid/cmdline"; do sleep 0.1; done
  fi
}

send_parts() {
  local index part pid pids=() exit_code=0
  start_sampler "$record_directory"
  for ((index = 0; index < PARTS_PER_HOST; index++)); do
    part=$((host_index * PARTS_PER_HOST + index + 1))
    "$ESCROWD" bench part "${run_flags[@]}" --external-faults="$FAULTS" --clock-skew 50ms --start-at "$start_time" --site "$site" \
      --part "$part/$((host_count * PARTS_PER_HOST))" --output "$record_directory/$site-$part.record" "$@" &>"$OUTPUT_DIRECTORY/$run-$site-$part.log" &
    pids+=($!)
    echo $! >"$record_directory/part.$part.pid" # No node has this name.
  done
  for pid in "${pids[@]}"; do wait "$pid" || exit_code=1; done
  ((exit_code == 0)) || { tail -qn 1 "$OUTPUT_DIRECTORY/$run-$site"-*.log && return 1; }
}

# Serves this host's records to one download, or for two minutes.
serve_records() { tar -C "$record_directory" --exclude '*.pid' -c . | timeout 120 python3 -c '
import shutil, socket, sys
connection, _ = socket.create_server((sys.argv[1], int(sys.argv[2]))).accept()
with connection, connection.makefile("wb") as output:
    shutil.copyfileobj(sys.stdin.buffer, output)' "$host" "$RECORD_PORT"; }

download_records() {
  local attempt
  for ((attempt = 0; attempt < 60; attempt++)); do
    tar -C "$record_directory" -x 2>/dev/null <"/dev/tcp/$1/$RECORD_PORT" && return
    sleep 1
  done 2>/dev/null
  echo "host=$1 did not send its records" >&2
}

write_report() {
  local other
  while read -r other; do
    [[ $other == "$host" ]] || download_records "$other" &
  done < <(awk 'NF { print $1 }' "$hosts_file")
  "$ESCROWD" bench audit "${run_flags[@]}" --drain-timeout 3m --output "$record_directory/audit.record"
  wait
  "$ESCROWD" bench merge "$record_directory"/*.record --summary --report-files "$OUTPUT_DIRECTORY/$run"
}

case $step-$role in
start-server) start_nodes ;;
bootstrap-first) set_remote_flags "$cluster_directory" && "$ESCROWD" cluster bootstrap "${remote_flags[@]}" ;;
setup-first) set_run "$@" && "$ESCROWD" bench setup "${run_flags[@]}" --drain-timeout 5m ;;
load-server) set_run "$@" && start_time=$3 && start_sampler "/dev/shm/escrowd-steps-$host" && if $FAULTS; then inject_faults "$2"; fi ;;
load-first | load-load) set_run "$@" && start_time=$3 && send_parts "${@:4}" ;;
report-first) set_run "$@" && stop_sampler && write_report ;;
report-load | report-server) set_run "$@" && stop_sampler && serve_records ;;
destroy-first) start_time=$1 && send_orders ;;
destroy-server) if [[ $site == "${sites[0]}" ]]; then start_time=$1 && sleep_until "$order_seconds" && destroy_nodes && sleep 3 && start_nodes; fi ;;
recover-first) recover_site ;;
recover-server) download_config ;;
stop-server) destroy_nodes ;;
start-* | bootstrap-* | setup-* | destroy-* | recover-* | stop-*) ;;
*) echo "step=$step or role=$role is unknown" >&2 && exit 2 ;;
esac
