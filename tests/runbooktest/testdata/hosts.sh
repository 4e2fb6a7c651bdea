#!/usr/bin/env bash
# Test doubles for the commands that manage hosts. $HOST_ROOTS/ADDRESS is the root directory of each host that is up.
# shellcheck disable=SC2030,SC2031 # systemctl runs only in the subshell of ssh, which sets HOST.

# ssh HOST COMMAND...
ssh() (
  HOST=$1 command=${*:2}
  cd "$HOST_ROOTS/$HOST" || exit 255
  for directory in /etc/ /usr/local/ /var/lib/; do
    command=${command//$directory/$PWD$directory}
  done
  eval "$command"
)

# rsync -R [--chown USER] FILE... HOST:DIRECTORY
rsync() {
  local destination=${*: -1} file target
  [[ $1 == -R* && -d $HOST_ROOTS/${destination%%:*} ]] || return 255
  [[ $2 != --chown ]] || shift 2
  for file in "${@:2:$#-2}"; do
    target=$HOST_ROOTS/${destination/:/}$file
    mkdir -p "${target%/*}" && cp -p "$file" "$target.new" && mv "$target.new" "$target" || exit
  done
}

# systemctl VERB [--now] UNIT
systemctl() { curl -sS --fail-with-body -X POST "$SUPERVISOR_URL/$HOST/$1/${*: -1}"; }

# install [-m MODE] FILE DIRECTORY
install() { ln -s "$(realpath -e "${@: -2:1}")" "${*: -1}${*: -2:1}"; }

useradd() { :; }
