#!/usr/bin/env bash
# A test double for Docker, which runs in the directory of a host and needs root. It fails on any instruction or flag that it does not know.

docker() {
  case $1 in
  build) build_image "${@:2}" ;;
  run) run_container "${@:2}" ;;
  *) systemctl "$@" ;;
  esac
}

# build_image -f DOCKERFILE -t NAME CONTEXT. This machine's Go and certificate authorities replace the base image of the first stage.
build_image() {
  local stage=$HOST_ROOTS/../stage image=$HOST_ROOTS/../image-$4 instruction arguments words source
  [[ $1 == -f && $3 == -t ]]
  [[ ! -d $image ]] || return 0 # All hosts share one image.
  mkdir -p "$stage/source" "$stage/etc/ssl/certs" "$image/root/"{proc,dev/shm}
  cp /etc/ssl/certs/ca-certificates.crt "$stage/etc/ssl/certs/"
  tar -c -C "$5" --anchored --exclude-from <(sed '/^#/d; s|^|./|' "$2.dockerignore") --exclude ./.git . | tar -x -C "$stage/source"
  while read -r instruction arguments; do
    read -ra words <<<"$arguments"
    case "$instruction $arguments" in
    ' ' | '# '* | 'FROM golang:'* | 'FROM scratch' | 'WORKDIR /source' | 'COPY '[^-]* | 'RUN go mod download' | 'VOLUME '*) ;;
    'RUN '*) (cd "$stage/source" && bash -c "${arguments// \/image/ $stage/image}") ;;
    'COPY --from=build '*)
      source=$stage${words[-2]}
      [[ ${words[1]} != --chown=* ]] || chown -R "${words[1]#*=}" "$source"
      mkdir -p "$image/root${words[-1]%/*}"
      cp -a "$source" "$image/root${words[-1]}"
      ;;
    'USER '* | 'ENTRYPOINT '*) tr -d '[]",' <<<"$arguments" >"$image/$instruction" ;;
    *) echo "instruction=$instruction $arguments is not supported" >&2 && return 1 ;;
    esac
  done <"$2"
}

# run_container FLAG... IMAGE ARGUMENT... writes the script that the supervisor runs in a new mount namespace.
run_container() {
  local name network volumes=() volume source target mode
  while [[ $1 == -* ]]; do
    case $1 in
    -d) shift && continue ;;
    --name) name=$2 ;;
    --network) network=$2 ;;
    --restart) ;;
    -v) volumes+=("$2") ;;
    *) echo "flag=$1 is not supported" >&2 && return 1 ;;
    esac
    shift 2
  done
  [[ $network == host ]]
  local image=$HOST_ROOTS/../image-$1 root=$PWD/container-$name
  cp -al "$image/root" "$root"
  {
    echo "mount -t proc proc $root/proc && mount -t tmpfs shm $root/dev/shm"
    for volume in "${volumes[@]}"; do
      IFS=: read -r source target mode <<<"$volume"
      [[ $source == /* ]] || cp -a "$root$target" "$source" # A new named volume is a copy of the image's directory.
      if [[ -f $PWD/$source ]]; then touch "$root$target"; else mkdir -p "$root$target"; fi
      echo "mount --bind -o ${mode:-rw} $PWD/$source $root$target"
    done
    echo "exec unshare --root $root --setuid $(cut -d: -f1 "$image/USER") --setgid $(cut -d: -f2 "$image/USER") $(cat "$image/ENTRYPOINT") ${*:2}"
  } >"$root.sh"
  systemctl start "$name"
}
