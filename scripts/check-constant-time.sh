#!/usr/bin/env bash
# Checks with Valgrind that no branch or address of commitments, signing and the `bits` prover depends on a
# secret. Valgrind cannot run AVX-512, so this leaves out the ifma backend. PROFILE selects the build (default: release).
set -euo pipefail
cd "$(dirname "$0")/.."
profile=${PROFILE:-release}
"${CARGO:-cargo}" build --quiet --locked --profile "$profile" --package vireo-crypto --example constant_time \
    --config "profile.$profile.package.vireo-crypto.strip=false"
executable=${CARGO_TARGET_DIR:-target}/$profile/examples/constant_time
leak_status=9

# Runs the executable with the remaining arguments, and fails unless its exit status is $1.
expect_status() {
    local report status=0
    report=$(valgrind --quiet --error-exitcode=$leak_status --suppressions=scripts/constant-time.supp \
        "$executable" "${@:2}" 2>&1) || status=$?
    if ((status != $1)); then
        echo "$report"
        echo "error: backend $VIREO_CRYPTO_BACKEND, arguments '${*:2}': exit status $status, expected $1" >&2
        exit 1
    fi
}

backends=(portable)
if grep --quiet --word-regexp avx2 /proc/cpuinfo; then backends+=(avx2); fi
for backend in "${backends[@]}"; do
    export VIREO_CRYPTO_BACKEND=$backend
    expect_status 0
    expect_status $leak_status control
    echo "$backend: no branch or address depends on a secret, and the variable-time control was detected"
done
