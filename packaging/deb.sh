#!/usr/bin/env bash
# deb.sh [TARN]: makes a Debian package in target/ of that program, or of a new release build, and prints its path.
set -euo pipefail
program=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
source scripts/require.sh

require dpkg-shlibdeps:dpkg-dev cc:build-essential
if [[ -z $program ]]; then
    cargo build --locked --release
    program=target/release/tarn
fi
umask 022
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
root=$scratch/debian/tarn

install -D --strip "$program" "$root/usr/bin/tarn"
install -d "$root/DEBIAN" "$root/usr/sbin" target
ln -s ../bin/tarn "$root/usr/sbin/mount.tarn"
put() { install -D -m 644 /dev/stdin "$root/usr/$1"; }
for unit in packaging/*.service; do
    sed 's|/usr/local/bin/|/usr/bin/|' "$unit" | put "lib/systemd/system/${unit##*/}"
done
put share/doc/tarn/copyright <LICENSE
"$program" completions bash | put share/bash-completion/completions/tarn
"$program" completions zsh | put share/zsh/vendor-completions/_tarn
"$program" completions fish | put share/fish/vendor_completions.d/tarn.fish

# dpkg-shlibdeps insists on a source package's control file, though it needs nothing from it.
touch "$scratch/debian/control"
libraries=$(cd "$scratch" && dpkg-shlibdeps -O "$root/usr/bin/tarn")
version=$("$program" --version | awk 'NR == 1 { print $2 }')
architecture=$(dpkg --print-architecture)
cat >"$root/DEBIAN/control" <<END
Package: tarn
Version: $version
Architecture: $architecture
Maintainer: The Tarn maintainers
Installed-Size: $(du -sk "$root/usr" | cut -f 1)
Depends: ${libraries#*=}, ca-certificates
Recommends: fuse3
Section: utils
Priority: optional
Description: shared POSIX filesystem that lives in an object store
 Many machines write one tree at once, with no metadata server.
END
package=target/tarn_${version}_$architecture.deb
dpkg-deb --root-owner-group --build "$root" "$package" >&2
realpath "$package"
