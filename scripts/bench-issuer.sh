#!/usr/bin/env bash
# Times a file of 50 deposits for each holder, and then a coupon for every holder while the network trades.
# Usage: scripts/bench-issuer.sh [HOLDER_COUNT [ORDERS_PER_SECOND [TRADING_SECONDS]]], by default 3000, 1000 and 30.
# VIREO names an executable to use instead of a release build, and PROFILE a network profile other than small.
# It exits with status 1 if an amount is wrong, or if the coupon outlasts the trading.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ -z "${VIREO:-}" ]; then
  cargo build --locked --release -p vireo-cli
  VIREO="${CARGO_TARGET_DIR:-target}/release/vireo"
fi
VIREO=$(realpath "$VIREO")
holder_count=${1:-3000} rate=${2:-1000} trading_seconds=${3:-30} challenge_window_ms=2000
directory=$(mktemp --directory)
export VIREO_NETWORK="$directory/network"
trap 'jobs -pr | xargs -r kill; "$VIREO" network down --directory "$VIREO_NETWORK" >/dev/null || true; rm -rf "$directory"' EXIT
cd "$directory"

read_clock_ms() { date +%s%3N; }
exit_with_error() { echo "error: $1" >&2; exit 1; }
# Compares the supply with the `asset,amount` rows on standard input.
check_supply() {
  cat >custody.csv
  "$VIREO" issuer supply --custody custody.csv >/dev/null
}

"$VIREO" workload generate workload --rate "$rate" --seconds "$trading_seconds" --clients "$holder_count" \
  --dealers 10 --instruments 200 --challenge-window-ms "$challenge_window_ms"
sed -i 's/^settlement_date.*/settlement_date = 2027-01-28/' workload/scenario.toml
# NOTE replaces the first bond, which is the most traded instrument.
sed -i "s/$(sed -n '2s/,.*//p' workload/instruments.csv)/NOTE/" workload/*.csv
# Each holder gets NOTE, every currency and other bonds. Consecutive rows have different holders.
awk -F, 'BEGIN { assets[asset_count++] = "NOTE"; print "deposit_id,member_id,asset,amount" }
  FILENAME ~ /currencies/ && FNR > 1 || $2 == "bond" && $1 != "NOTE" { assets[asset_count++] = $1 }
  $2 == "client" { holders[holder_count++] = $1 }
  END {
    for (asset = 0; asset < 50; asset++) for (holder = 0; holder < holder_count; holder++)
      printf "DEP-%d-%d,%s,%s,%d\n", asset, holder, holders[holder], assets[asset], 1000 * (5000 + holder + asset)
  }' workload/{currencies,instruments,members}.csv >deposits.csv
# NOTE pays 3% of its face on 2027-01-29.
awk -F, -v OFS=, 'FNR == 1 { for (column = 1; column <= NF; column++) columns[$column] = column }
  $1 == "NOTE" {
    split("coupon_percent=6 coupon_frequency=2 day_count=ACT/ACT-ICMA issue_date=2026-01-29 maturity_date=2031-01-29", pairs, " ")
    for (key in pairs) { split(pairs[key], pair, "="); $columns[pair[1]] = pair[2] }
  }
  { print }' workload/instruments.csv >instruments.csv
mv instruments.csv workload/
"$VIREO" network up --directory "$VIREO_NETWORK" --workload workload --profile "${PROFILE:-small}" >/dev/null

start_ms=$(read_clock_ms)
"$VIREO" issuer deposit --file deposits.csv >/dev/null
echo "deposits  $((50 * holder_count)) rows in $(($(read_clock_ms) - start_ms)) ms"
cut -d, -f3,4 deposits.csv | check_supply

"$VIREO" change propose --output roll.json roll-date 2027-01-29 >/dev/null
for index in 0 1 2; do
  "$VIREO" change sign roll.json --key "network/keys/operator-$index.key" --genesis network/genesis.json --yes &>/dev/null
done
"$VIREO" replay workload --network "$VIREO_NETWORK" --output replay --no-history &>replay.log &
replay_id=$!
until grep -qs '] Trading' replay.log; do
  kill -0 "$replay_id" 2>/dev/null || exit_with_error "$(cat replay.log)"
  sleep 0.05
done
trading_start_ms=$(read_clock_ms)
sleep 2

roll_ms=$(($(read_clock_ms) - trading_start_ms))
"$VIREO" change submit roll.json >/dev/null
"$VIREO" issuer pay-coupon --instrument NOTE --date 2027-01-29 >/dev/null
until [ "$("$VIREO" issuer distributions --instrument NOTE --json | jq -r '.[0].unpaid_face')" = 0.00 ]; do
  (($(read_clock_ms) - trading_start_ms < 120000)) || exit_with_error "the coupon is not paid after 120 s"
  sleep 0.25
done
paid_ms=$(($(read_clock_ms) - trading_start_ms))
echo "coupon    $holder_count holders in $((paid_ms - roll_ms)) ms from the roll"
wait "$replay_id" || exit_with_error "$(cat replay.log)"

# An order is on time if it settles within 1 s of its last quote, plus the challenge window for a claim.
awk -F, -v roll_ms="$roll_ms" -v paid_ms="$paid_ms" -v window_ms="$challenge_window_ms" '
  FNR == 1 { for (column = 1; column <= NF; column++) columns[$column] = column; next }
  $columns["line"] != 1 { next }
  FILENAME ~ /orders/ { sent_ms[$1] = $columns["time_ms"] }
  FILENAME ~ /quotes/ && $columns["delay_ms"] > delay_ms[$1] { delay_ms[$1] = $columns["delay_ms"] }
  FILENAME ~ /trades/ && sent_ms[$1] >= roll_ms && sent_ms[$1] <= paid_ms {
    due_ms = sent_ms[$1] + delay_ms[$1] + 1000 + ($columns["mode"] == "optimistic" ? window_ms : 0)
    order_count++
    settled_count += $columns["status"] == "settled"
    on_time_count += $columns["status"] == "settled" && $columns["settled_ms"] <= due_ms
  }
  END {
    printf "trading   %.3f%% of %d orders on time during the coupon, %d settled\n",
      100 * on_time_count / order_count, order_count, settled_count
  }' workload/{orders,quotes}.csv replay/trades.csv
jq -r '"trading   \(.best_quote_share * 100000 | round / 1000)% of \(.tradable_count) orders at the best quote in the whole run"' replay/summary.json

((paid_ms <= 1000 * trading_seconds)) || exit_with_error "the coupon outlasted TRADING_SECONDS=$trading_seconds"
# A trade counts for the coupon if its cash includes accrued interest, which is 3% of its face just before the roll.
awk -F, 'function parse_cents(amount) { return sprintf("%.0f", 100 * amount) + 0 }
  FNR == 1 { for (column = 1; column <= NF; column++) columns[$column] = column; next }
  FILENAME ~ /deposits|holdings/ && $columns["asset"] == "NOTE" { faces[$columns["member_id"]] += parse_cents($columns["amount"]) }
  FILENAME ~ /orders/ && $columns["instrument_id"] == "NOTE" {
    clients[$1, $2] = $columns["client_id"]
    quantities[$1, $2] = parse_cents($columns["quantity"])
    signs[$1, $2] = $columns["side"] == "buy" ? 1 : -1
  }
  FILENAME ~ /trades/ && ($1, $2) in clients && $columns["status"] == "settled" &&
    parse_cents($columns["cash_amount"]) > quantities[$1, $2] * ($columns["price"] + 1) / 100 {
    faces[clients[$1, $2]] += signs[$1, $2] * quantities[$1, $2]
    faces[$columns["dealer_id"]] -= signs[$1, $2] * quantities[$1, $2]
  }
  END { for (member in faces) if (faces[member]) printf "%s,USD,%.2f\n", member, int((3 * faces[member] + 50) / 100) / 100 }
' deposits.csv workload/{holdings,orders}.csv replay/trades.csv | sort >expected.csv
"$VIREO" issuer movements --json | jq -r '.[] | select(.kind == "coupon") | "\(.member),\(.asset),\(.amount)"' |
  sort | cmp - expected.csv || exit_with_error "the coupons are not 3% of each holding"
cut -d, -f2,3 replay/balances.csv | check_supply
echo "amounts   each holder was paid 3% once, and the closing holdings equal the supply"
