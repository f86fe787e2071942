#!/usr/bin/env bash
# A value for `lazypage-sim run --lazypage-binary` that makes a small cluster on a large machine:
# node N and store N share core N - 1. LAZYPAGE_BINARY is the absolute path of the real program.
set -euo pipefail
config_name=$(basename "$3" .toml)
exec taskset --cpu-list "$((${config_name//[!0-9]/} - 1))" "$LAZYPAGE_BINARY" "$@"
