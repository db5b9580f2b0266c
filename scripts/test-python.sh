#!/usr/bin/env bash
# Lints all Python, and tests the Python client and the REST API on a sandbox of real processes. Arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")/.."

source scripts/install-test-tools.sh

# With --tests, the executable is the one that the Rust tests use, so it is not compiled twice.
cargo build --locked --workspace --tests
tool_directory="$target_directory/python/bin"
[ -x "$tool_directory/pip" ] || python3 -m venv "$target_directory/python"
"$tool_directory/pip" install --quiet --disable-pip-version-check './python[test]'

"$tool_directory/ruff" format --no-cache --check
"$tool_directory/ruff" check --no-cache
"$tool_directory/mypy" --cache-dir "$target_directory/mypy"
# As in test.sh, no writeback must stall the nodes' syncs.
sync
cd python
# Each process runs sandboxes of its own, which take 8 CPUs as in `.config/nextest.toml`.
VIREO_EXECUTABLE="$target_directory/debug/vireo" no_proxy=127.0.0.1 "$tool_directory/pytest" \
  --numprocesses $(($(nproc) / 8)) --dist loadfile "$@"
