#!/usr/bin/env bash
# Builds the Debian package, and prints its path. It needs dpkg-dev.
# Usage: tools/build_package.sh [BINARY [OUTPUT_DIRECTORY]]; by default it builds the release binary without the test tools, and writes to target/.
set -euo pipefail
umask 022
repository=$(realpath "$(dirname "$0")/..")
if [ $# = 0 ]; then
  cargo build --quiet --locked --release --no-default-features --manifest-path "$repository/Cargo.toml" --target-dir "$repository/target/deployment" --bin orbital
fi
binary=$(realpath "${1:-$repository/target/deployment/release/orbital}")
output_directory=$(realpath "${2:-$repository/target}")
version=$("$binary" --version | cut -d ' ' -f 2)
# Releases share a version number, so the commit's time orders the packages.
if revision=$(TZ=UTC git -C "$repository" log -1 --date=format-local:%Y%m%d%H%M --format=%cd.%h 2>/dev/null); then
  version+=+git$revision
fi
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
mkdir -p "$directory"/{debian,root}
cd "$directory/root"

install -D --strip "$binary" usr/bin/orbital
mkdir -p DEBIAN usr/lib/{systemd/system,sysusers.d,tmpfiles.d} usr/share/{bash-completion/completions,zsh/vendor-completions,fish/vendor_completions.d}
usr/bin/orbital man-pages usr/share/man/man1
gzip -9n usr/share/man/man1/*
usr/bin/orbital completions bash >usr/share/bash-completion/completions/orbital
usr/bin/orbital completions zsh >usr/share/zsh/vendor-completions/_orbital
usr/bin/orbital completions fish >usr/share/fish/vendor_completions.d/orbital.fish
install -Dm644 -t usr/share/orbital "$repository/deploy/prometheus-alerts.yml"
install -Dm644 -t usr/share/doc/orbital "$repository"/{README,CHANGELOG}.md
cp -r --no-preserve=mode "$repository/docs" usr/share/doc/orbital/
install -m644 "$repository/LICENSE" usr/share/doc/orbital/copyright
echo 'u orbital - "Orbital nodes" /var/lib/orbital' >usr/lib/sysusers.d/orbital.conf
echo 'd /var/lib/orbital 0750 orbital orbital' >usr/lib/tmpfiles.d/orbital.conf

unit=$repository/deploy/orbital-ROLE@.service
for role in validator gateway satellite planner; do
  sed -e '1,/^$/d' -e 's|/usr/local/bin/|/usr/bin/|' "$unit" >"usr/lib/systemd/system/orbital-$role@.service"
done
# The instance of these two is a principal's name.
write_client_unit() {
  sed -e '1,/^$/d' -e "s|^Description=.*|Description=Orbital $1 of %i|" \
    -e "s|^ExecStart=.*|WorkingDirectory=/var/lib/orbital/clients/%i\nExecStart=/usr/bin/orbital $1 --profile profile.toml $2|" \
    -e 's|^ReadWritePaths=.*|ReadWritePaths=/var/lib/orbital/clients/%i|' "$unit" >"usr/lib/systemd/system/orbital-$1@.service"
}
write_client_unit serve "\$ORBITAL_OPTIONS"
write_client_unit mission-gate "--config gate.toml --json"

install -t DEBIAN "$repository"/deploy/debian/{postinst,prerm}
find usr -type f -print0 | sort -z | xargs -0 md5sum >DEBIAN/md5sums
touch ../debian/control
libraries=$(cd .. && dpkg-shlibdeps -O root/usr/bin/orbital)
architecture=$(dpkg --print-architecture)
cat >DEBIAN/control <<CONTROL
Package: orbital
Version: $version
Architecture: $architecture
Maintainer: ${DEBFULLNAME:-Orbital} <${DEBEMAIL:-orbital@localhost}>
Installed-Size: $(du -sk usr | cut -f 1)
Depends: ${libraries#shlibs:Depends=}, systemd
Recommends: ca-certificates
Section: net
Priority: optional
Description: two-tier tamper-evident ledger for a satellite fleet
 Ground centers confirm commands, telemetry digests and operator actions, and the
 satellites finalize them. This package has every node role and the command
 line.
CONTROL
path=$output_directory/orbital_${version}_$architecture.deb
dpkg-deb --root-owner-group --build . "$path" >&2
echo "$path"
