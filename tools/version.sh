#!/bin/sh
# Prints the checkout's version: v1.2.0 at that tag, v1.2.0+3.gabc1234 three commits later, and v0.0.0+DATE.gabc1234 before any tag.
# Changes that are not committed add "dirty". Each sorts after the last, for dpkg and for pip.
cd "$(dirname "$0")/.." || exit
if ! test -e .git; then
	echo v0.0.0+unknown
	exit
fi
{
	git describe --tags --match 'v[0-9]*' --long --dirty 2>/dev/null ||
		echo "v0.0.0-$(TZ=UTC git log -1 --format=%cd --date=format-local:%Y%m%d%H%M%S)-g$(git describe --always --exclude '*' --dirty)"
} | sed -E 's/-0-g[0-9a-f]+$//; s/-([0-9]+)-(g[0-9a-f]+)/+\1.\2/; s/-dirty$/.dirty/'
