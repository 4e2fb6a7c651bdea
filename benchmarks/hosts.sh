# shellcheck shell=bash disable=SC2034,SC2154
# The functions that machines.sh and steps.sh share. They need hosts_file, and the times need start_time in Unix seconds.

mapfile -t sites < <(awk '!seen[$2]++ { print $2 }' "$hosts_file")

# Prints the hosts of site $1 that have role $2.
list_hosts() { awk -v site="$1" -v role="$2" '$2 == site && $3 == role { print $1 }' "$hosts_file"; }

# Sets host to $1, and its site, its role, and its index among the host_count hosts that have the same ones.
select_host() {
  host=$1
  read -r site role < <(awk -v host="$host" '$1 == host { print $2, $3 }' "$hosts_file") ||
    { echo "host=$host is not in $hosts_file" >&2 && exit 2; }
  host_count=$(list_hosts "$site" "$role" | wc -l)
  host_index=$(($(list_hosts "$site" "$role" | grep -nxF "$host" | cut -d : -f 1) - 1))
}

# Prints the names of this host's nodes in the cluster directory $1.
list_nodes() { awk -F "'" -v host="$host" '/^name/ { name = $2 } /^host/ && $2 == host { print name }' "$1/cluster.toml"; }

# Sets the flags with which a command reaches the cluster of the directory $1.
set_remote_flags() {
  remote_flags=(--url "https://$(awk -F "'" '/^client_address/ { print $2; exit }' "$1/cluster.toml")"
    --ca-file "$1/credentials/ca.pem" --token-file "$1/private/admin.token" --timeout 10m)
}

# Prints the seconds that remain until $1 seconds after start_time, and at least a millisecond.
get_remaining_seconds() {
  awk -v end=$((start_time + $1)) -v now="$EPOCHREALTIME" 'BEGIN { print (end - now > 0.001 ? end - now : 0.001) }'
}

sleep_until() { sleep "$(get_remaining_seconds "$1")"; }
