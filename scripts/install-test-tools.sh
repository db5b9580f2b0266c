# shellcheck shell=bash
# Sourced by the test scripts. Installs each missing Debian package and Rust tool, and sets target_directory.

packages=(build-essential ca-certificates chromium curl haproxy libfaketime libquickfix-dev libssl-dev libxml2-utils openssl python3-venv strace)
command -v npm >/dev/null || packages+=(nodejs npm)

as_root=(env DEBIAN_FRONTEND=noninteractive)
[ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
installed_count=$(dpkg-query --show --showformat='${db:Status-Status}\n' "${packages[@]}" 2>/dev/null |
  grep --count --line-regexp installed || true)
if [ "$installed_count" -lt "${#packages[@]}" ]; then
  "${as_root[@]}" apt-get update
  "${as_root[@]}" apt-get install --yes --no-install-recommends "${packages[@]}"
fi

if ! command -v cargo >/dev/null; then
  echo "error: cargo is not on PATH; install Rust 1.95 or later from https://rustup.rs" >&2
  exit 1
fi
cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
cargo nextest --version >/dev/null 2>&1 || cargo install --locked cargo-nextest

# conda-forge has a build of cargo-deny, which saves minutes of compilation.
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
PATH=$PATH:$target_directory/tools/bin
if ! command -v cargo-deny >/dev/null; then
  if command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$target_directory/tools" --channel conda-forge cargo-deny=0.19.0
  else
    cargo install --locked --root "$target_directory/tools" cargo-deny@0.19.0
  fi
fi

scripts/fetch-fix-dictionary.sh >/dev/null
