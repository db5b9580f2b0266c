#!/usr/bin/env bash
# Builds a Debian package and a tarball with the same files, in target/package. Requires dpkg-dev.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

cargo build --locked --release -p vireo-cli
target_directory=$(realpath "${CARGO_TARGET_DIR:-target}")
output_directory=$target_directory/package
executable=$target_directory/release/vireo
version=$("$executable" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
name=vireo_${version}_$architecture

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/root
install -D --strip "$executable" "$root/usr/bin/vireo"
install -D -m 0644 -t "$root/usr/lib/systemd/system" deploy/*.service
install -D -m 0644 -t "$root/usr/share/doc/vireo" docs/*.md LICENSE-*
mkdir -p "$output_directory"
tar -C "$root" --owner=0 --group=0 -czf "$output_directory/$name.tar.gz" usr

# dpkg-shlibdeps runs only in a directory that has a debian/control.
install -D /dev/null "$staging_directory/debian/control"
libraries=$(cd "$staging_directory" && dpkg-shlibdeps -O "$root/usr/bin/vireo")
install -D deploy/postinst "$root/DEBIAN/postinst"
cat >"$root/DEBIAN/control" <<EOF
Package: vireo
Version: $version
Architecture: $architecture
Maintainer: Vireo developers <vireo@example.invalid>
Depends: passwd, ${libraries#shlibs:Depends=}
Section: net
Priority: optional
Description: Confidential settlement network for bonds and foreign exchange
 One executable runs every kind of node, and the commands of members,
 issuers, operators and auditors.
EOF
dpkg-deb --root-owner-group --build "$root" "$output_directory/$name.deb" >/dev/null
ls "$output_directory/$name".*
