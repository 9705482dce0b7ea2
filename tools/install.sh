#!/usr/bin/env bash
# install.sh install|uninstall DESTDIR PREFIX [PROGRAM] is the one list of the files that are installed. The Makefile runs it.
set -euo pipefail
action=$1 destdir=$2 prefix=${3/#\~/${HOME-}} program=${4-}
[[ $prefix == /* ]] || prefix=$PWD/${prefix:?PREFIX is empty}

# place MODE PATH COMMAND... installs what the command prints. The rename lets it replace a program that is running.
place() {
	local path=$destdir$prefix/$2
	if [[ $action == uninstall ]]; then
		rm -f "$path"
		return
	fi
	(umask 022 && mkdir -p "${path%/*}")
	"${@:3}" >"$path.next"
	chmod "$1" "$path.next"
	mv -f "$path.next" "$path"
}

unit() { sed "s|/usr/local/bin/tenure|\"$(sed 's/[&|\\]/\\&/g' <<<"${prefix%/}")/bin/tenure\"|" "deploy/$1"; }

place 755 bin/tenure cat "$program"
place 644 share/bash-completion/completions/tenure cat internal/cli/completions/bash
place 644 share/zsh/site-functions/_tenure cat internal/cli/completions/zsh
place 644 share/fish/vendor_completions.d/tenure.fish cat internal/cli/completions/fish
for name in alerts.yml dashboard.json env backup.env hold.env haproxy.cfg needrestart.conf; do
	place 644 share/tenure/$name cat deploy/$name
done
if [[ $action == uninstall || $(go env GOOS) == linux ]]; then
	for name in tenure.service tenure-hold@.service tenure-backup.service tenure-backup.timer; do
		place 644 lib/systemd/system/$name unit $name
	done
	place 644 lib/sysusers.d/tenure.conf echo 'u tenure - "Tenure server" /var/lib/tenure'
	place 755 share/tenure/postgresql-rebuild cat deploy/postgresql-rebuild
fi
