#!/usr/bin/env bash
# Runs one case of docs/reference/performance.md on the full profile, and writes its report to OUTPUT_DIR/CASE.
#
#   benchmarks/run.sh OUTPUT_DIR CASE [BENCH_OPTION ...]
#
# The machine must be otherwise idle. VIREO names the executable (default: a release build).
set -euo pipefail
shopt -s extglob
directory=$(realpath "$(dirname "$0")")
(($# >= 2)) || { echo "usage: $0 OUTPUT_DIR CASE [BENCH_OPTION ...]" >&2; exit 2; }
output_directory=$1 case_name=$2
shift 2

case $case_name in
    peak) options=(--start-rate 2500) ;;
    peak-proven) options=(--start-rate 2500 --proven-fraction 1) ;;
    steady) options=(--rate 2500 --seconds 30 --min-holdings 150000) ;;
    top-dealer) options=(--rate 2500 --seconds 30 --top-dealer-share 0.65 --proven-fraction 0) ;;
    tight-funding) options=(--rate 2500 --seconds 30 --top-dealer-share 0.65 --proven-fraction 0 --tight-funding) ;;
    bursts) options=(--rate 3000 --seconds 60 --quotes-per-order 5 --burst-factor 2) ;;
    overload) options=(--rate 12000 --seconds 60 --on-overload drop) ;;
    out-of-bond | kill-five | pause-five | challenge-immediately | challenge-in-bursts | challenge-late | \
        slow-@(cpu|link|disk)-@(one|five|venues))
        options=(--rate 2500 --seconds 40 --scenario "$directory/$case_name.toml") ;;
    *) echo "unknown case $case_name: docs/reference/performance.md and docs/contributing/workloads.md list the cases" >&2; exit 2 ;;
esac
if [[ -z ${VIREO:-} ]]; then
    cargo build --release --manifest-path "$directory/../Cargo.toml" --package vireo-cli
    VIREO=$directory/../target/release/vireo
fi
exec "$VIREO" bench --output "$output_directory/$case_name" --profile full "${options[@]}" "$@"
