#!/usr/bin/env bash
# Replays one workload on the full profile, and prints one line, so that runs of two executables can alternate.
# Usage: benchmarks/replay-line.sh VIREO WORKLOAD_DIR OUTPUT_DIR. It needs jq, and deletes the nodes' data afterwards.
set -euo pipefail
vireo=$1 workload=$2 output=$3

read -ra start_ticks </proc/stat
"$vireo" replay "$workload" --profile full --discard-proofs --no-history --on-overload drop --output "$output" >/dev/null
read -ra end_ticks </proc/stat
rm -r "$output/nodes"
total_ticks=0
for index in {1..8}; do total_ticks=$((total_ticks + end_ticks[index] - start_ticks[index])); done

jq --raw-output --argjson steal "$((1000 * (end_ticks[8] - start_ticks[8]) / total_ticks))" '
  def format_latency: if . then "\(.p50 | round)/\(.p99 | round)" else "-" end;
  "\(.offered_per_second | round)/s on time \(.on_time_share * 1e5 | round / 1e3)%"
  + " (\(.on_time_share * .tradable_count / ([.settled_count, 1] | max) * 1e5 | round / 1e3)% of trades) best \(.best_quote_share * 1e4 | round / 1e2)%"
  + " proven \(.latency_ms.proven_overhead | format_latency) claim \(.latency_ms.optimistic_overhead | format_latency)"
  + " cpu \(.cpu_ms_per_trade | add * 100 | round / 100) gateways \(.cpu_ms_per_trade.gateway)"
  + " MiB \([.peak_memory_bytes | .settlement, .decision, .instruction, .gateway | . / 1048576 | round] | join("/")) steal \($steal / 10)%"
' "$output/summary.json"
