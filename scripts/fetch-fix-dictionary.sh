#!/usr/bin/env bash
# Prints the path of the standard FIX 4.4 dictionary. The first run extracts it from PyPI's quickfix, since Debian's
# package omits it.
set -euo pipefail
cd "$(dirname "$0")/.."

version=1.16.0
directory=$(realpath -m "${CARGO_TARGET_DIR:-target}/quickfix-$version")
if [ ! -f "$directory/FIX44.xml" ]; then
  mkdir -p "$directory"
  download_directory=$(mktemp --directory --tmpdir="$directory")
  trap 'rm -rf "$download_directory"' EXIT
  python3 -m venv "$download_directory"
  "$download_directory/bin/pip" download --quiet --disable-pip-version-check --no-deps --dest "$download_directory" \
    "quickfix==$version" >&2
  tar --extract --file "$download_directory/quickfix-$version.tar.gz" --directory "$download_directory" \
    --strip-components 2 "quickfix-$version/spec/FIX44.xml"
  mv "$download_directory/FIX44.xml" "$directory"
fi
echo "$directory/FIX44.xml"
