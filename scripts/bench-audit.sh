#!/usr/bin/env bash
# Trades on a real network, and then times its dealer's statement and the audit of its history three times each.
# Usage: scripts/bench-audit.sh [SECONDS]. It trades 2,500 orders a second, by default for 20 s, and needs about
# 35 KB of temporary disk space for each. VIREO names an executable to use instead of a release build.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ -z "${VIREO:-}" ]; then
  cargo build --locked --release -p vireo-cli
  VIREO="${CARGO_TARGET_DIR:-target}/release/vireo"
fi
directory=$(mktemp --directory)
trap '"$VIREO" network down --directory "$directory/network" >/dev/null || true; rm -rf "$directory"' EXIT
export VIREO_NETWORK="$directory/network"

"$VIREO" workload generate "$directory/workload" --seconds "${1:-20}" --dealers 2 --top-dealer-share 0.9 \
  --clients 300 --instruments 100 --challenge-window-ms 5000
"$VIREO" network up --directory "$VIREO_NETWORK" --workload "$directory/workload"
"$VIREO" replay "$directory/workload" --network "$VIREO_NETWORK" --output "$directory/replay" --no-history >/dev/null

dealer=$(grep --max-count 1 ',dealer' "$directory/workload/members.csv" | cut -d, -f1)
TIMEFORMAT='statement     %2R s'
for _ in 1 2 3; do
  time "$VIREO" statement --member "$dealer" --output "$directory/statement" | grep Wrote
  rm -r "$directory/statement"
done

"$VIREO" history export --output "$directory/history"
"$VIREO" network down --directory "$VIREO_NETWORK"
for _ in 1 2 3; do
  "$VIREO" audit "$directory/history" --genesis "$VIREO_NETWORK/genesis.json" | grep -E 'trades|VERIFIED'
done
