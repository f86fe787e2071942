#!/usr/bin/env bash
# Usage, in the repository's root: benchmarks/build-with-pgo.sh OUTPUT_DIRECTORY
# Builds OUTPUT_DIRECTORY/lazypage with profile-guided optimization. It needs
# `lazypage-sim` on PATH, and LLVM_PROFDATA to name an `llvm-profdata` of the LLVM version that
# `rustc -vV` prints. Because of that, and of its two builds, it is not the default. Use it for
# servers that CPU limits; journal/decisions/node-runtime.md has the gain.
set -euo pipefail
mkdir -p "${1:?OUTPUT_DIRECTORY is missing}"
output_directory=$(realpath "$1")
profile_directory=$output_directory/profiles
cluster_directory=$output_directory/training-cluster
llvm_profdata=${LLVM_PROFDATA:-llvm-profdata}
target=$(rustc --print host-tuple)
binary=$output_directory/pgo-target/$target/release/lazypage
hash lazypage-sim "$llvm_profdata"

# Usage: build_binary RUSTFLAGS
# An explicit target keeps RUSTFLAGS from applying to build scripts.
build_binary() {
  RUSTFLAGS=$1 cargo build --release --locked -p lazypage --bin lazypage \
    --target "$target" --target-dir "$output_directory/pgo-target"
}

# The servers write their profiles when they exit.
record_profiles() (
  "$binary" cluster up --data-dir "$cluster_directory" --detach
  trap '"$binary" cluster down --data-dir "$cluster_directory"' EXIT
  lazypage-sim run benchmarks/workloads/peak_few_rows.toml --scale 0.05 --load-multiplier 2 --duration-s 45 \
    --seed 2 --config "$cluster_directory/client.toml"
)

rm -rf "$profile_directory" "$cluster_directory"
build_binary "-Cprofile-generate=$profile_directory"
record_profiles
rm -rf "$cluster_directory"
"$llvm_profdata" merge --output "$profile_directory/merged.profdata" "$profile_directory"/*.profraw
build_binary "-Cprofile-use=$profile_directory/merged.profdata"
cp "$binary" "$output_directory/lazypage"
