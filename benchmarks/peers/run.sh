#!/usr/bin/env bash
# Runs escrowd and its peers alternately, and prints the medians last. See README.md.
set -euo pipefail

usage='usage: run.sh [-i] [-r RUNS] [-s "SYSTEM..."] [GROUP...] [-- DRIVER_FLAG...]
  -i     install Valkey and PostgreSQL from conda-forge into build/peers/env, with micromamba
  -r     runs of each configuration (default 3)
  -s     any of escrowd, postgres, valkey and tigerbeetle (default: the first three)
  GROUP  any of single, batched, holds, threads, hot, stored, copies and regions (default: single batched)'

repository=$(cd "$(dirname "$0")/../.." && pwd)
output_directory=$repository/build/peers
results_file=$output_directory/results.jsonl
systems='escrowd postgres valkey'
run_count=3
should_install=false
groups=()
failed_labels=()

exit_with_usage() {
  printf '%s\n%s\n' "$1" "$usage" >&2
  exit 2
}

is_selected() { [[ " $systems " == *" $1 "* ]]; }

# Prints nothing if the system's executables are to be found in PATH.
get_binary_directory() {
  local variable=${1^^}_BIN
  if [[ -n ${!variable:-} ]]; then
    echo "${!variable}"
  elif [[ $1 == escrowd ]]; then
    echo "$output_directory"
  elif [[ $1 != tigerbeetle && -d $output_directory/env/bin ]]; then
    echo "$output_directory/env/bin"
  fi
}

# measure COMMAND LABEL SYSTEM FLAG... makes one run. A failed run does not end the script.
measure() {
  local command=$1 label=$2 system=$3
  shift 3
  is_selected "$system" || return 0
  "$output_directory/peers" "$command" -label "$label" -system "$system" -binary-directory "$(get_binary_directory "$system")" \
    "$@" "${driver_flags[@]}" | tee -a "$results_file" >&2 || failed_labels+=("$label")
}

# Unlike the default capacity, this one never sells out, so every decision is a grant.
large_capacity=(-capacity 1000000000000)
escrowd_batches=(-escrowd-mode shard -callers 16 -batch 768)
client_batches=(-callers 48 -batch 768)
tigerbeetle_batches=(-callers 8 -tigerbeetle-clients 8 -batch 8189)
holds=(-hold-ttl 1s -warmup 2s)

measure_group() {
  case $1 in
  single)
    measure throughput single/escrowd escrowd
    measure throughput single/postgres postgres
    measure throughput single/escrowd-hashed escrowd -escrowd-mode hashed
    measure throughput single/valkey valkey -valkey-io-threads 4
    measure throughput single/tigerb tigerbeetle
    ;;
  batched)
    measure throughput batch/escrowd escrowd "${escrowd_batches[@]}"
    measure throughput batch/postgres postgres -batch 16
    measure throughput batch/escrowd-any escrowd "${escrowd_batches[@]}" -escrowd-mode any
    measure throughput batch/escrowd-home escrowd "${escrowd_batches[@]}" -escrowd-mode home
    measure throughput batch/valkey valkey -batch 16 -valkey-ack-interval 1ms
    measure throughput batch/escrowd-go escrowd "${client_batches[@]}"
    measure throughput batch/escrowd-4096 escrowd -callers 4096
    measure throughput batch/tigerb tigerbeetle "${tigerbeetle_batches[@]}"
    ;;
  holds)
    measure throughput holds/escrowd escrowd "${large_capacity[@]}" "${holds[@]}" "${client_batches[@]}"
    measure throughput holds/tigerb tigerbeetle "${large_capacity[@]}" "${holds[@]}" "${tigerbeetle_batches[@]}"
    ;;
  threads)
    for thread_count in 1 4; do
      measure throughput "batch/threads-$thread_count" escrowd "${large_capacity[@]}" "${client_batches[@]}" -escrowd-threads "$thread_count"
    done
    ;;
  hot)
    measure throughput single/400-pools escrowd "${large_capacity[@]}" -hot-share 0.0025
    measure throughput single/1-pool escrowd "${large_capacity[@]}" -pools 1
    measure throughput batch/400-pools escrowd "${large_capacity[@]}" "${escrowd_batches[@]}" -hot-share 0.0025
    measure throughput batch/1-pool escrowd "${large_capacity[@]}" "${escrowd_batches[@]}" -pools 1
    ;;
  stored)
    measure throughput batch/empty escrowd "${large_capacity[@]}" "${escrowd_batches[@]}"
    measure throughput batch/preloaded escrowd "${large_capacity[@]}" "${escrowd_batches[@]}" -preload "${PRELOAD:-50000000}" -timeout 30m
    ;;
  copies)
    for copy_count in 3 1; do
      measure throughput "single/copies-$copy_count" escrowd -copies "$copy_count"
      measure throughput "batch/copies-$copy_count" escrowd -copies "$copy_count" "${escrowd_batches[@]}"
    done
    ;;
  regions)
    for system in $systems; do
      measure regions "$system" "$system" -workload "$repository/workloads/onsale-15.json"
    done
    ;;
  esac
}

while (($# > 0)) && [[ $1 != -- ]]; do
  case $1 in
  -i) should_install=true ;;
  -r) run_count=${2:-} && shift ;;
  -s) systems=${2:-} && shift ;;
  single | batched | holds | threads | hot | stored | copies | regions) groups+=("$1") ;;
  *) exit_with_usage "argument=$1 is not an option or a group" ;;
  esac
  shift || exit_with_usage 'the last option needs a value'
done
driver_flags=("${@:2}")
((${#groups[@]} > 0)) || groups=(single batched)
[[ $run_count =~ ^[1-9][0-9]*$ ]] || exit_with_usage "runs=$run_count must be a positive integer"
for system in $systems; do
  [[ $system =~ ^(escrowd|postgres|valkey|tigerbeetle)$ ]] || exit_with_usage "system=$system is not supported"
done

mkdir -p "$output_directory"
if $should_install && [[ ! -d $output_directory/env/bin ]]; then
  micromamba create --quiet --yes --prefix "$output_directory/env" --override-channels --channel conda-forge valkey-server postgresql >&2
fi
build_tags=
if is_selected tigerbeetle; then build_tags=tigerbeetle; fi
go build -C "$repository" -o "$output_directory/escrowd" ./cmd/escrowd
go build -C "$repository/benchmarks/peers" -tags "$build_tags" -o "$output_directory/peers" .

: >"$results_file"
trap 'exit 130' INT
for ((run = 0; run < run_count; run++)); do
  for group in "${groups[@]}"; do measure_group "$group"; done
done

echo "median(min-max) of n runs; $(nproc) cores"
"$output_directory/peers" report <"$results_file"
if ((${#failed_labels[@]} > 0)); then
  echo "FAILED: ${failed_labels[*]}"
  exit 1
fi
