#!/usr/bin/env bash
# Test doubles for the commands that manage hosts. $HOST_ROOTS/ADDRESS is the root directory of each host that is up.
# shellcheck disable=SC2030,SC2031 # systemctl runs only in the subshell of ssh, which sets HOST.

# shellcheck source=tests/runbooktest/testdata/docker.sh
source "${BASH_SOURCE[0]%/*}/docker.sh"

# ssh HOST COMMAND...
ssh() (
  HOST=$1 command=${*:2}
  cd "$HOST_ROOTS/$HOST" || exit 255
  for directory in /etc/ /usr/local/ /var/lib/; do
    [[ $2 == docker ]] || command=${command//$directory/$PWD$directory}
  done
  eval "$command"
)

# rsync OPTIONS [--chown USER] FILE... HOST:DIRECTORY
rsync() {
  local options=$1 destination=${*: -1} owner=$UID
  [[ -d $HOST_ROOTS/${destination%%:*} ]] || return 255
  if [[ $2 == --chown ]]; then
    owner=$(cat "$HOST_ROOTS/${destination%%:*}/user-$3") || return
    shift 2
  fi
  command rsync "$options" --chown "$owner" "${@:2:$#-2}" "$HOST_ROOTS/${destination/:/}"
}

# systemctl VERB [--now] UNIT
systemctl() { curl -sS --fail-with-body -X POST "$SUPERVISOR_URL/$HOST/$1/${*: -1}"; }

# install [-m MODE] FILE DIRECTORY
install() { ln -s "$(realpath -e "${@: -2:1}")" "${*: -1}${*: -2:1}"; }

# useradd --system [--uid UID] NAME
useradd() { if [[ $2 == --uid ]]; then echo "$3"; else echo "$UID"; fi >"user-${*: -1}"; }
