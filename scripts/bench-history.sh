#!/usr/bin/env bash
# Times audits, restarts, statements and lookups on a generated history. `--days 100` is 2 million trades, and needs about 6 GB of
# temporary disk space and GNU time. Pass --help for the options.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --locked --release -p vireo-cli --bin vireo --example measure_history
release_directory="${CARGO_TARGET_DIR:-target}/release"
"$release_directory/examples/measure_history" "$release_directory/vireo" "$@"
