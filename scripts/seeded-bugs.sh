#!/usr/bin/env bash
# Shows that the checks can fail. Each bug in seeded-bugs.catalog.sh breaks one safety rule. It is
# compiled in with go test -overlay, and the script fails unless the bug's checker catches it.
#
# Usage: [SEED_COUNT=N] [CHECKER=simulator] scripts/seeded-bugs.sh [NAME...]
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

seed_count=${SEED_COUNT:-3000}
selected_names=" $* "
exit_code=0
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
export GOFLAGS="${GOFLAGS:-} -overlay=$build_directory/overlay.json"

# Replaces, for the go command, the only occurrence of the text $2 in the file $1 by $3.
apply_patch() {
  local path=$1 original=$2 replacement=$3 source
  source=$(<"$path")
  [[ $source == *"$original"* && ${source#*"$original"} != *"$original"* ]] || return 1
  printf '%s\n' "${source/"$original"/"$replacement"}" >"$build_directory/patched.go"
  printf '{"Replace": {"%s": "%s"}}\n' "$PWD/$path" "$build_directory/patched.go" >"$build_directory/overlay.json"
  go build "./$(dirname "$path")"
}

# Prints the evidence that the checker $1 catches the applied bug, or nothing.
run_checker() {
  local kind name variant
  IFS=: read -r kind name variant <<<"$1"
  case $kind in
  simulator)
    go test -vet=off ./internal/sim -timeout 0 -run '^TestSeeds$' -seeds "$seed_count" -max-failures 1 2>&1 |
      grep -m 1 -oE 'seed=[0-9]+ time=.{0,100}' | sed -E 's/ time=[^ ]+//'
    ;;
  test) go test -vet=off ./internal/{lease,shard,sim} -run "^$name\$" 2>&1 | grep -m 1 -oE -- "--- FAIL: $name" | sed 's/--- FAIL:/test/' ;;
  spin) grep -qE "^  $variant\b" "spec/$name.pml" && echo "Spin variant $name $variant" ;;
  esac
}

# Arguments: NAME CHECKER PATH ORIGINAL_TEXT REPLACEMENT_TEXT. CHECKER is one of:
#   simulator           a random seed must report a violation
#   test:NAME           that directed test must fail
#   spin:MODEL:VARIANT  the model must have that variant, for which `make model` needs a counterexample
check_bug() {
  local name=$1 checker=${CHECKER:-$2} result
  [[ $selected_names == "  " || $selected_names == *" $name "* ]] || return 0
  if apply_patch "$3" "$4" "$5"; then
    result=$(run_checker "$checker" || true)
    result=${result:-"FAILED: checker=$checker did not catch it"}
  else
    result="FAILED: the patch does not apply to path=$3 exactly once, or does not compile"
  fi
  printf '%-40s %s\n' "$name" "$result"
  [[ $result != FAILED* ]] || exit_code=1
}

# shellcheck source=scripts/seeded-bugs.catalog.sh
source scripts/seeded-bugs.catalog.sh
exit "$exit_code"
