#!/usr/bin/env bash
# Checks formatting, mutant patches, dependencies and lints, and runs every test. Arguments go to nextest, for example
# `-p vireo-ledger-rules`, and leave out the Python and browser checks.
# Requires Rust from rustup, and Debian 12 or later as root or with sudo. It installs the rest.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/install-test-tools.sh

cargo fmt --all --check
for patch in scripts/mutants/*.patch; do
    git apply --check "$patch" || { echo "$patch does not apply; refresh it" >&2; exit 1; }
done
cargo deny --locked check bans licenses sources
cargo clippy --locked --workspace --all-targets -- -D warnings
cargo test --locked --workspace --doc
cargo nextest run --locked --no-run "$@"
# The build leaves gigabytes to write back, which would stall the syncs of the first tests' nodes for seconds.
sync
cargo nextest run --locked --no-fail-fast "$@"
[ $# -gt 0 ] || scripts/test-python.sh
[ $# -gt 0 ] || scripts/test-monitoring.sh
