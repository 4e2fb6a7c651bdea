#!/usr/bin/env bash
# Checks every variant of the Spin models in this directory, or of the models named as arguments.
# A model lists its variants in its mtype declaration, one per line:
#   correct*  must pass an exhaustive search
#   bug_*     must violate an assertion
#   reach_*   must reach the state that its assertion excludes
# A comment after a variant names the macro that selects its bounds.
# Bounds named LARGE_* take minutes and gigabytes each. A first argument of --large checks only those.
set -euo pipefail

export is_large=0 memory_limit_mb=2048 max_depth=2000000 hash_bits=22
if [[ ${1:-} == --large ]]; then
  is_large=1 memory_limit_mb=16384 max_depth=50000000 hash_bits=26
  shift
fi

spec_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)

# Prints "model bounds variant" for each variant of the model $1.
list_variants() {
  awk -v model="$1" -v is_large="$is_large" '/^  (correct|bug_|reach_)[a-z_]*,?( +\/\*.*)?$/ && ($3 ~ /^LARGE_/) == is_large {
    sub(",", "", $1); print model, ($3 ? $3 : "DEFAULT"), $1
  }' "$spec_directory/$1.pml"
}

build_verifier() {
  local model=$1 bounds=$2
  mkdir "$model.$bounds"
  cd "$model.$bounds"
  spin -d "-D$bounds" "../$model.pml" >symbols
  spin -a "-D$bounds" "../$model.pml"
  cc -O2 -w -DSAFETY -DNOREDUCE "-DMEMLIM=$memory_limit_mb" '-DREAD_VARIANT=atoi(getenv("VARIANT_NUMBER"))' \
    -o pan pan.c
}

# Prints the result of the search whose output is in the file $1.
classify_search() {
  if grep -q 'invalid array index' "$1"; then
    echo error
  elif grep -q 'assertion violated' "$1"; then
    echo counterexample
  elif grep -qE 'too small|Search not completed|out of memory|-DMEMLIM bound' "$1"; then
    echo truncated
  elif grep -q 'errors: 0$' "$1"; then
    echo verified
  else
    echo error
  fi
}

# Writes "state_count result" to the file MODEL.BOUNDS/VARIANT.row.
check_variant() {
  local model=$1 bounds=$2 variant=$3 expected=counterexample variant_number result state_count
  [[ $variant != correct* ]] || expected=verified
  cd "$model.$bounds"
  variant_number=$(awk -v name="$variant" '$1 == "mtype" && $2 == name { print $3 }' symbols)
  # -E: a model ends when its bounds disable every step, which is not a deadlock.
  VARIANT_NUMBER=${variant_number:?} ./pan -E -n "-m$max_depth" "-w$hash_bits" >"$variant.log" 2>&1 || true
  result=$(classify_search "$variant.log")
  state_count=$(awk '/states, stored/ { print $1 }' "$variant.log")
  if [[ $result != "$expected" ]]; then
    result="FAILED: result=$result, expected=$expected"
    sed "s/^/$model $variant: /" "$variant.log" >&2
  fi
  echo "${state_count:-0} $result" >"$variant.row"
  [[ $result == "$expected" ]]
}

# Calls the function $1 once per line of standard input, one call per core at a time.
run_in_parallel() {
  xargs -P "$(nproc)" -L 1 bash -euc "$1"' "$@"' "$1"
}

print_row() {
  printf '%-16s %-43s %9s  %s\n' "$@"
}

for program in spin cc; do
  if ! command -v "$program" >/dev/null; then
    echo "program=$program is not in PATH; on Debian, install spin and gcc" >&2
    exit 1
  fi
done

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cp "$spec_directory"/*.{pml,h} "$build_directory"
cd "$build_directory"
export -f build_verifier check_variant classify_search

(($# > 0)) || set -- *.pml
for path in "$@"; do
  list_variants "$(basename "$path" .pml)"
done >variants

cut -d ' ' -f 1,2 variants | sort -u | run_in_parallel build_verifier

# The exhaustive searches take longest, so they start first.
exit_code=0
{ sed -n '/ correct/p' variants && sed '/ correct/d' variants; } | run_in_parallel check_variant ||
  exit_code=1

print_row MODEL VARIANT STATES RESULT
while read -r model bounds variant; do
  read -r state_count result <"$model.$bounds/$variant.row"
  print_row "$model" "$variant" "$state_count" "$result"
done <variants
((exit_code == 0))
