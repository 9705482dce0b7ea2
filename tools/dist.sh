#!/usr/bin/env bash
# dist.sh VERSION OS/ARCH... fills dist/, for `make dist`. Each archive and package holds what `make install` would install.
set -euo pipefail
umask 022
version=${1#v}
[[ $version =~ ^[0-9]+\.[0-9]+\.[0-9]+(-(alpha|beta|rc)\.?[0-9]+)?(\+[0-9a-z.]+)?$ ]] ||
	{ echo "the version \"$1\" is not like v1.2.0 or v1.2.0-rc1, which dpkg and pip both understand; tag the commit, or give VERSION" >&2; exit 2; }
command -v dpkg-deb >/dev/null && "$PYTHON" -W ignore -c 'import setuptools, wheel, pip' ||
	{ echo "make dist needs dpkg-deb, and pip, setuptools and wheel for $PYTHON: apt-get install python3-pip python3-wheel, or give PYTHON" >&2; exit 2; }
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir "$stage/dist"

# lay_out OS ARCH ROOT PREFIX
lay_out() {
	GOOS=$1 GOARCH=$2 MAKEFLAGS= make -s install VERSION="v$version" DESTDIR="$3" PREFIX="$4"
	mkdir -p "$3$4/share/doc/tenure"
	cp -R README.md CHANGELOG.md docs "$3$4/share/doc/tenure"
	find . -maxdepth 1 -name 'LICEN[CS]E*' -exec cp {} "$3$4/share/doc/tenure" \;
}

archive() {
	local name=tenure_${version}_$1_$2
	lay_out "$1" "$2" "$stage/archive" /usr/local
	mv "$stage/archive/usr/local" "$stage/$name"
	tar -C "$stage" --owner=0 --group=0 -czf "$stage/dist/$name.tar.gz" "$name"
}

deb() {
	local root=$stage/deb-$1
	lay_out linux "$1" "$root" /usr
	mv "$root"/usr/share/zsh/{site-functions,vendor-completions}
	mkdir -p "$root/etc/tenure"
	cp deploy/env deploy/backup.env "$root/etc/tenure"
	install -D -m 644 deploy/needrestart.conf "$root/etc/needrestart/conf.d/tenure.conf"
	cp -R deploy/debian "$root/DEBIAN"
	printf 'Version: %s\nArchitecture: %s\nInstalled-Size: %s\n' "$(tr - '~' <<<"$version")" "$1" "$(du -sk "$root" | cut -f1)" >>"$root/DEBIAN/control"
	chmod -R u=rwX,go=rX "$root"
	dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$stage/dist" >/dev/null
}

wheel() {
	mkdir "$stage/python"
	cp -R python/tenure_client "$stage/python"
	sed "s/^version = .*/version = \"$version\"/" python/pyproject.toml >"$stage/python/pyproject.toml"
	"$PYTHON" -m pip wheel -q --no-index --no-build-isolation -w "$stage/dist" "$stage/python"
}

for platform in "${@:2}"; do
	archive "${platform%/*}" "${platform#*/}"
	[[ $platform != linux/* ]] || deb "${platform#*/}"
done
wheel
(cd "$stage/dist" && sha256sum -- * >SHA256SUMS)
rm -rf dist
mv "$stage/dist" dist
ls dist/*
