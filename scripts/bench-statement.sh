#!/usr/bin/env bash
# Times `vireo statement` on a generated day of 400,000 trades in 288,000 blocks. It needs about 2 GB of temporary
# disk space. Pass --help for the options.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --locked --release -p vireo-cli --bin vireo --example measure_statement
release_directory="${CARGO_TARGET_DIR:-target}/release"
"$release_directory/examples/measure_statement" "$release_directory/vireo" "$@"
