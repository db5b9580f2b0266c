#!/usr/bin/env bash
# Shows that the simulator, the history checker and the ledger's tests catch broken builds.
#
#   scripts/test-mutants.sh [PATCH ...]     (default: every patch in scripts/mutants/)
#
# Each patch breaks one promise in a copy of the committed source. Its "simulate:" and "check:" lines name the promise that
# `vireo simulate`, and `vireo check` of a replay on real processes, must report as violated. A "test:" line names
# the package, test binary and test that must fail, separated by slashes.
# The builds go to MUTANT_TARGET_DIRECTORY (default: target/mutants).
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
(($# > 0)) || set -- "$repository"/scripts/mutants/*.patch
export CARGO_TARGET_DIR=${MUTANT_TARGET_DIRECTORY:-$repository/target/mutants}
vireo=$CARGO_TARGET_DIR/debug/vireo
directory=$(mktemp -d --tmpdir vireo-mutants-XXXX)
trap 'rm -rf "$directory" "$vireo"' EXIT
git -C "$repository" archive --prefix=source/ HEAD | tar --extract --touch --directory "$directory"

# Each function prints the violations of the promise $1, and fails if there is none.
run_simulate() {
    "$vireo" simulate --seeds 0..16 --threads 8 >"$directory/report" || true
    grep --max-count 3 ": $1 is violated" "$directory/report"
}

run_check() {
    local workload=$directory/workload output=$directory/output
    rm -rf "$workload" "$output"
    "$vireo" workload generate "$workload" --rate 20 --seconds 10 --proven-fraction 1 \
        --dealers 10 --clients 50 --instruments 50 >"$directory/report" || return
    "$vireo" replay "$workload" --output "$output" --profile small &>"$directory/report" || true
    "$vireo" check "$output" >>"$directory/report" || true
    grep --after-context 3 "^$1 VIOLATED" "$directory/report"
}

run_test() {
    local package binary name
    IFS=/ read -r package binary name <<<"$1"
    (cd "$directory/source" && "${CARGO:-cargo}" test --locked --package "$package" --test "$binary" -- "$name") \
        &>"$directory/report" || true
    grep "^test .*$name ... FAILED" "$directory/report"
}

missed_count=0
for patch in "$@"; do
    patch --quiet --strip 1 --directory "$directory/source" <"$patch"
    if grep --quiet --extended-regexp '^(simulate|check): ' "$patch"; then
        (cd "$directory/source" && "${CARGO:-cargo}" build --quiet --locked --workspace --bin vireo)
    fi
    for expectation in $(sed -En 's/^(simulate|check|test): /\1:/p' "$patch"); do
        if "run_${expectation%%:*}" "${expectation#*:}"; then
            echo "== CAUGHT $(basename "$patch"), $expectation"
        else
            cat "$directory/report"
            echo "== MISSED $(basename "$patch"), $expectation"
            missed_count=$((missed_count + 1))
        fi
    done
    patch --quiet --reverse --strip 1 --directory "$directory/source" <"$patch"
done
exit $((missed_count > 0))
