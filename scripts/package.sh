#!/usr/bin/env bash
# Builds two products in target/package, each as a Debian package and as a tarball with the same files: vireo has both
# executables, and vireo-settlement only the one for a settlement firm. Requires dpkg-dev.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

# Separate builds keep the features that only vireo enables out of vireo-settlement.
cargo build --locked --release -p vireo-cli
cargo build --locked --release -p vireo-settlement-cli
target_directory=$(realpath "${CARGO_TARGET_DIR:-target}")
output_directory=$target_directory/package
version=$("$target_directory/release/vireo" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
# dpkg-shlibdeps runs only in a directory that has a debian/control.
install -D /dev/null "$staging_directory/debian/control"

# Usage: build_package NAME CONFLICTING_PACKAGE DESCRIPTION EXECUTABLE:UNIT...
build_package() {
  local package=$1 conflicting_package=$2 description=$3 entry executable unit libraries
  local root=$staging_directory/$package output_prefix=$output_directory/${package}_${version}_$architecture
  mkdir -p "$root/usr/lib/systemd/system"
  for entry in "${@:4}"; do
    executable=${entry%:*} unit=${entry#*:}
    install -D --strip "$target_directory/release/$executable" "$root/usr/bin/$executable"
    sed "s|/usr/bin/vireo |/usr/bin/$executable |; s|vireo-node@|$unit@|" deploy/vireo-node@.service \
      >"$root/usr/lib/systemd/system/$unit@.service"
  done
  install -D -m 0644 -t "$root/usr/share/doc/vireo" LICENSE-*
  cp --recursive --no-preserve=mode docs/. "$root/usr/share/doc/vireo"
  tar -C "$root" --owner=0 --group=0 -czf "$output_prefix.tar.gz" usr

  libraries=$(cd "$staging_directory" && dpkg-shlibdeps -O "$root"/usr/bin/*)
  install -D deploy/postinst "$root/DEBIAN/postinst"
  cat >"$root/DEBIAN/control" <<EOF
Package: $package
Version: $version
Architecture: $architecture
Maintainer: Vireo developers <vireo@example.invalid>
Depends: passwd, ${libraries#shlibs:Depends=}
Conflicts: $conflicting_package
Replaces: $conflicting_package
Section: net
Priority: optional
Description: Confidential settlement network for bonds and foreign exchange
 $description
EOF
  dpkg-deb --root-owner-group --build "$root" "$output_prefix.deb" >/dev/null
  ls "$output_prefix".*
}

build_package vireo vireo-settlement "Every kind of node, and the commands of members, issuers and operators." \
  vireo:vireo-node vireo-settlement:vireo-settlement
build_package vireo-settlement vireo "The settlement node alone, without any code that handles plaintext." \
  vireo-settlement:vireo-settlement
