# shellcheck shell=bash disable=SC2154
# The steps of steps.sh that destroy the first site's data and recover it.

order_pool=site-loss order_writer_count=16 order_seconds=5
orders_file=$OUTPUT_DIRECTORY/orders.jsonl

# Writer $1 grants one unit at a time until its first failure, and prints each acknowledged order as a line for `cluster settle`.
# Writers with an even index wait for the off-site copy.
write_orders() {
  local index durabilities=(remote local) id units="\"pool\":\"$order_pool\",\"quantity\":1"
  for ((index = 0; EPOCHSECONDS <= start_time + order_seconds; index++)); do
    id=@$site:${durabilities[$1 % 2]}-$1-$index
    "$ESCROWD" grant create "$order_pool" 1 --id "$id" --durability "${durabilities[$1 % 2]}" "${remote_flags[@]}" --timeout 2s &>/dev/null ||
      return 0
    echo "{\"id\":\"$id\",$units,\"outcome\":\"granted\",\"state\":\"confirmed\",\"remaining\":1,\"version\":1,\"request\":{$units}}"
  done
}

send_orders() {
  local writer
  set_remote_flags "$cluster_directory"
  "$ESCROWD" pool create "$order_pool" 100000 "${remote_flags[@]}"
  sleep_until 0
  for ((writer = 0; writer < order_writer_count; writer++)); do write_orders "$writer" >>"$orders_file" & done
  wait
}

# Prints how many acknowledged grants of durability $1 the cluster replays.
count_replays() {
  local id acknowledged_count=0 replay_count=0
  while read -r id; do
    ((++acknowledged_count))
    if "$ESCROWD" grant create "$order_pool" 1 --id "$id" "${remote_flags[@]}" --timeout 1s 2>&1 | grep '^replayed:' >/dev/null; then ((++replay_count)); fi
  done < <(grep -oP "@\w+:$1-[\d-]+" "$orders_file" | tail -n 100)
  echo "durability=$1 latest_acknowledged=$acknowledged_count replayed=$replay_count"
}

recover_site() {
  local public_directory config_flags=(--config "$cluster_directory/cluster.toml")
  set_remote_flags "$cluster_directory"
  public_directory=$(mktemp -d)
  SECONDS=0
  "$ESCROWD" cluster recover --site "$site" "${config_flags[@]}" "${remote_flags[@]}" --timeout 1s &>/dev/null || (($? == 4))
  cp "$cluster_directory/cluster.toml" "$public_directory"
  timeout 60 python3 -m http.server --bind "$host" --directory "$public_directory" "$RECORD_PORT" &>/dev/null &
  "$ESCROWD" cluster recover --site "$site" "${config_flags[@]}" "${remote_flags[@]}" >"$OUTPUT_DIRECTORY/recover.txt"
  echo "recover_s=$SECONDS"
  count_replays remote
  SECONDS=0
  "$ESCROWD" cluster settle --orders "$orders_file" "${config_flags[@]}" "${remote_flags[@]}" >"$OUTPUT_DIRECTORY/settle.txt"
  echo "settle_s=$SECONDS"
  count_replays local
  "$ESCROWD" pool audit-all "${remote_flags[@]}" >"$OUTPUT_DIRECTORY/audit.txt"
  echo "every audit balances"
}

download_config() {
  local config=$cluster_directory/cluster.toml
  curl -sf --retry 120 --retry-delay 1 --retry-all-errors -o "$config.new" "http://$first_load_host:$RECORD_PORT/cluster.toml"
  mv "$config.new" "$config"
}
