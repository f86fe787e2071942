#!/usr/bin/env bash
# Runs the object storage conformance suite against SeaweedFS, from conda-forge.
set -euo pipefail
if [ -z "${LAZYPAGE_WEED:-}" ]; then
  environment_directory=$(mktemp -d)
  trap 'rm -rf "$environment_directory"' EXIT
  micromamba create --yes --quiet --prefix "$environment_directory/seaweedfs" --channel conda-forge seaweedfs
  export LAZYPAGE_WEED=$environment_directory/seaweedfs/bin/weed
fi
cargo test --locked -p lazypage-store --test store -- --ignored seaweedfs_conforms
