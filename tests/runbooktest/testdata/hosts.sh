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

# rsync OPTIONS [--chown USER] FILE... HOST:DIRECTORY
rsync() {
  local options=$1 destination=${*: -1}
  [[ -d $HOST_ROOTS/${destination%%:*} ]] || return 255
  [[ $2 != --chown ]] || shift 2
  command rsync "$options" "${@:2:$#-2}" "$HOST_ROOTS/${destination/:/}"
}

# systemctl VERB [--now] UNIT
systemctl() { curl -sS --fail-with-body -X POST "$SUPERVISOR_URL/$HOST/$1/${*: -1}"; }

# install [-m MODE] FILE DIRECTORY
install() { ln -s "$(realpath -e "${@: -2:1}")" "${*: -1}${*: -2:1}"; }

useradd() { :; }
