#!/usr/bin/env bash
# Builds archives of static binaries, and their checksums.
#
# usage: deploy/release.sh [VERSION]
#   VERSION           defaults to the output of git describe
#   PLATFORMS         space-separated GOOS/GOARCH pairs
#   OUTPUT_DIRECTORY  relative to the repository root; defaults to dist
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --match 'v[0-9]*' --always --dirty)}
platforms=${PLATFORMS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64}
output_directory=${OUTPUT_DIRECTORY:-dist}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"

archives=()
for platform in $platforms; do
  name="escrowd-$version-${platform/\//-}"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
    -ldflags "-s -w -X github.com/escrowd/escrowd/internal/base/buildinfo.releaseVersion=$version" \
    -o "$staging_directory/$name/escrowd" ./cmd/escrowd
  cp -R LICENSE README.md CHANGELOG.md docs deploy/escrowd@.service "$staging_directory/$name"
  rm "$staging_directory/$name/docs/pages.go"
  mkdir "$staging_directory/$name/deploy"
  cp deploy/{alerts.yml,haproxy.cfg,nginx.conf} "$staging_directory/$name/deploy"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
done

cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
