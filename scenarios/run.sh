#!/usr/bin/env bash
# Generates the workload of each scenario file, replays it on real processes and checks the output.
#
#   scenarios/run.sh scenarios/kill-all.toml ...     (default: every scenario in scenarios/)
#
# A scenario's "# workload:" line holds its options for `vireo workload generate`. The files of a failed run are kept.
# An optional "# reference checker:" line holds options for that program.
# VIREO names the executable (default: a release build), and PROFILE the network's size (default: small). A scenario
# with a "# profile: full" line always runs on that profile, with the generator's default members and instruments.
# Those in scenarios/full/ are such scenarios, at 2,500 orders/s. Each needs 32 idle cores and about 10 GB of disk.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
reference_checker=$repository/../shared/tools/check_replay.py
if [[ -z ${VIREO:-} ]]; then
    cargo build --release --manifest-path "$repository/Cargo.toml" --package vireo-cli
    VIREO=$repository/target/release/vireo
fi
(($# > 0)) || set -- "$repository"/scenarios/*.toml

run_scenario() {
    local scenario=$1 workload=$2/workload output=$2/output options checker_options status=0
    local profile=${PROFILE:-small} market_options=(--dealers 10 --clients 200 --instruments 300)
    if grep -qx '# profile: full' "$scenario"; then
        profile=full market_options=()
    fi
    if ! read -ra options < <(sed -n 's/^# workload: //p' "$scenario"); then
        echo "error: $scenario has no \"# workload:\" line" >&2
        return 1
    fi
    "$VIREO" workload generate "$workload" "${market_options[@]}" "${options[@]}" || return
    cp "$scenario" "$workload/scenario.toml"
    "$VIREO" replay "$workload" --output "$output" --profile "$profile" || return
    grep -q '"recovery_error": null' "$output/summary.json" || status=1
    "$VIREO" check "$output" || status=1
    # The reference checker counts every forfeit as a violation.
    if [[ -f $reference_checker ]] && ! grep -q '^\[\[false_claims\]\]' "$scenario"; then
        read -ra checker_options <<<"$(sed -n 's/^# reference checker: //p' "$scenario")"
        python3 "$reference_checker" "$workload" "$output" "${checker_options[@]}" || status=1
    fi
    return $status
}

failure_count=0
for scenario in "$@"; do
    directory=$(mktemp -d --tmpdir "vireo-$(basename "$scenario" .toml)-XXXX")
    echo "== $scenario"
    if run_scenario "$scenario" "$directory"; then
        echo "== PASSED $scenario"
        rm -r "$directory"
    else
        echo "== FAILED $scenario, see $directory"
        failure_count=$((failure_count + 1))
    fi
done
exit $((failure_count > 0))
