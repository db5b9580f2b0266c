#!/usr/bin/env bash
# Checks formatting and lints, and runs every test. Arguments go to nextest, for example `-p vireo-ledger`.
# Requires Linux, a Rust toolchain from rustup, a C compiler and Python 3.11 or later.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
cargo nextest --version >/dev/null 2>&1 || cargo install --locked cargo-nextest
if ! command -v xmllint >/dev/null; then
  as_root=$([ "$(id -u)" = 0 ] || echo sudo)
  $as_root apt-get update && $as_root apt-get install -y libxml2-utils
fi

cargo fmt --all --check
cargo clippy --locked --workspace --all-targets -- -D warnings
cargo test --locked --workspace --doc
cargo nextest run --locked --no-fail-fast "$@"
