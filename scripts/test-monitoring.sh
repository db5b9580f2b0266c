#!/usr/bin/env bash
# Checks the alert rules with promtool, lints the console's scripts, and tests the console in headless Chromium.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/install-test-tools.sh

# With --tests, the executable is the one that the Rust tests use, so it is not compiled twice.
cargo build --locked --workspace --tests

# Installing the package would start a Prometheus server, so it is only unpacked. Debian 13 packages promtool apart.
promtool="$target_directory/prometheus/usr/bin/promtool"
if [ ! -x "$promtool" ]; then
  "${as_root[@]}" apt-get update
  package=$(apt-cache --names-only search '^(prometheus|promtool)$' | cut -d ' ' -f 1 | sort | tail -n 1)
  mkdir -p "$target_directory/prometheus"
  (cd "$target_directory/prometheus" && apt-get download "$package" && dpkg-deb --extract ./*.deb . && rm ./*.deb)
fi
"$promtool" check config --lint-fatal deploy/prometheus/prometheus.yml
"$promtool" test rules deploy/prometheus/alerts.test.yml

cd crates/ledger/console
npm ci --no-audit --no-fund
npm run check
VIREO_EXECUTABLE="$target_directory/debug/vireo" no_proxy=127.0.0.1 npm test
