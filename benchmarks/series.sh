#!/usr/bin/env bash
# Runs several trials of machines.sh back to back, each on a new cluster. docs/benchmarking.md has an example.
#
# Usage: series.sh init   SERIES_FILE HOSTS_FILE CLUSTERS_DIRECTORY
#        series.sh run    SERIES_FILE HOSTS_FILE CLUSTERS_DIRECTORY HOST START_TIME OUTPUT_DIRECTORY
#        series.sh report SERIES_FILE REPORT_DIRECTORY OUTPUT_DIRECTORY...
#
# SERIES_FILE is a bash script of lines "[SETTING=VALUE...] trial NAME WORKLOAD [PART_FLAG...]", with the settings of
# machines.sh. `report` takes the output of every load host, and prints one line per trial.
set -euo pipefail

machines=$(dirname "$0")/machines.sh
action=$1 series_file=$2 exit_code=0 elapsed_seconds=0
shift 2
arguments=("$@")

init_trial() {
  local hosts_file=${arguments[0]} clusters_directory=${arguments[1]}
  [[ -f $2 ]] || { echo "trial=$1: workload=$2 does not exist" >&2 && return 1; }
  "$machines" init "$hosts_file" "$clusters_directory/$1" >/dev/null &&
    echo "trial=$1 start_s=$elapsed_seconds end_s=$((elapsed_seconds + $("$machines" duration "$2")))"
}

run_trial() {
  local hosts_file=${arguments[0]} clusters_directory=${arguments[1]} host=${arguments[2]} start_time=${arguments[3]}
  OUTPUT_DIRECTORY=${arguments[4]}/$1 "$machines" trial "$hosts_file" "$host" $((start_time + elapsed_seconds)) "$clusters_directory/$1" "${@:2}"
}

report_trial() {
  local prefix=${arguments[0]}/$1 merge=("${ESCROWD_MERGE:-bin/escrowd}" bench merge) records
  mkdir -p "${arguments[0]}"
  mapfile -t records < <(find "${arguments[@]:1}" -path "*/$1/*.record")
  printf 'trial=%s ' "$1"
  # After a failed setup, the checks report the pools that were never created as lost.
  find "${arguments[@]:1}" -path "*/$1/steps.log" -exec awk '/^step=(bootstrap|setup) / && $4 != "exit_code=0" { printf "failed_%s ", $1 }' {} +
  "${merge[@]}" "${records[@]}" --summary --report-files "$prefix" 2>&1
}

# A failed trial does not stop the series, since the other hosts continue with the schedule.
trial() {
  case $action in
  init) init_trial "$@" ;;
  run) run_trial "$@" ;;
  report) report_trial "$@" ;;
  *) echo "action=$action is unknown" >&2 && exit 2 ;;
  esac || exit_code=1
  elapsed_seconds=$((elapsed_seconds + $("$machines" duration "$2")))
}

# shellcheck source=/dev/null
source "$series_file"
((exit_code == 0))
