#!/usr/bin/env bash
# Runs simulator seeds with coverage counters, and prints the simulator's totals and how often each
# rare path ran. It fails if a seed does.
#
# Usage: scripts/rare-paths.sh [SEED_COUNT [PROCESS_COUNT]]
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

seed_count=${1:-1000}
process_count=${2:-$(nproc)}
seeds_per_process=50
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

# Prints how often the statement with the text $3 in the file internal/$2 ran, under the label $1.
print_count() {
  local line_number
  line_number=$(grep -n -m 1 -F -- "$3" "internal/$2" | cut -d : -f 1) || {
    echo "text='$3' is not in path=internal/$2" >&2
    return 1
  }
  # A profile line is PATH:START_LINE.COLUMN,END_LINE.COLUMN STATEMENT_COUNT EXECUTION_COUNT.
  grep -h -F "/internal/$2:" "$output_directory"/*.profile | cut -d : -f 2 | awk -F '[., ]' -v line="$line_number" -v label="$1" '
    $1 <= line && line <= $3 { counts[$1] += $6; if ($1 > innermost) innermost = $1 }
    END { printf "%12.0f  path: %s\n", counts[innermost], label }'
}

go test -c -covermode=count -coverpkg="$(printf './internal/%s,' allocator broker engine lease ledger)./internal/shard" \
  -o "$output_directory/sim.test" ./internal/sim
# One process per core, because threads would race on the counters.
seq 1 "$seeds_per_process" "$seed_count" | GOMAXPROCS=1 xargs -P "$process_count" -I FIRST sh -c \
  "'$output_directory/sim.test' -test.run '^TestSeeds\$' -test.v -seed FIRST -seeds $seeds_per_process \
    -test.coverprofile '$output_directory/FIRST.profile' >'$output_directory/FIRST.log' 2>&1" || {
  grep -h -E 'seed=[0-9]+' "$output_directory"/*.log >&2
  exit 1
}

awk '/^ +[0-9]+  [a-z]/ { count = $1; $1 = ""; totals[$0] += count } END { for (name in totals) printf "%12.0f %s\n", totals[name], name }' \
  "$output_directory"/*.log | sort -k 2

print_count 'refusal from a lease, without a message' allocator/decision.go '		allocator.refuse(current)'
print_count 'buyer kept waiting for a release' allocator/waiter.go 'reservableUnits -= units'
print_count 'new leader inherits leases' lease/pool.go 'pool.inheritedUntil = leader.electedAt'
print_count 'stalled publication withdrawn' lease/lowering.go 'pool.promisedCount += publication.units'
print_count 'lease acknowledgement repeated' lease/holder.go 'pool.sendAck(promise.Level, input, input.ackedVersion)'
print_count 'lease source changed to or from a stand-in' lease/holder.go 'pool.inputs[level][index] = added'
print_count 'rights received through a stand-in' broker/transfer.go 'pool.announce(now, pool.Account.OpenLink(primary), false)'
print_count 'waiting call redirected by a failover' allocator/call.go 'allocator.Network.Respond(allocator.shard, abandoned.caller, nil)'
print_count 'uncommitted answer dropped by a failover' allocator/outbox.go 'output.answers[index].caller, nil)'
print_count 'late copy of a rejected call' allocator/call.go 'allocator.finishWithCode(current, code)'
print_count 'call overtaken by an expiry' allocator/lifecycle.go 'allocator.dispatchExpiry(id)'
print_count 'unforced deletion gathered the pool' allocator/decision.go 'allocator.deleteGatheredPool(pool, current)'
print_count 'replica lost acknowledged entries' shard/receive.go 'acknowledged entries are missing'
print_count 'request from a removed member ignored' shard/receive.go 'case received.MembershipVersion < r.newest.Version'
print_count 'torn WAL tail dropped' shard/directory.go 'dropped an incomplete last write'
print_count 'corrupt WAL suffix dropped' shard/directory.go 'the WAL is damaged'
print_count 'leader yielded because of its disk' shard/hand_over.go 'yielding leadership'
