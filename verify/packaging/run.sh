#!/usr/bin/env bash
# Installs the last commit as users would, outside the checkout, and has each installation found a cluster and fail a shard over.
# The package and `go install` also fail a Redis over, by docs/use/redis.md. That needs root, redis-server and haproxy.
# `make release-check STAGES=packaging` runs it, on a loopback of its own. Modules come from Go's cache, so run `make tools` first if you run it alone.
set -euo pipefail
checkout=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
trap 'echo "FAIL at line $LINENO: $BASH_COMMAND"; tail -n 5 "$work"/*/*.log' ERR
set -E

module=git.example.test/fleet/tenure version=v0.99.0
export GOPROXY=file://$(go env GOMODCACHE)/cache/download
export GOMODCACHE=$work/modules GOFLAGS='-modcacherw -trimpath' GOSUMDB=off GONOPROXY=git.example.test CGO_ENABLED=0 GIT_CONFIG_GLOBAL=$work/gitconfig
git config --global "url.file://$work/source.insteadOf" "https://$module"
git config --global user.name test
git config --global user.email test@example.test

# eventually PATTERN COMMAND... waits until the command prints that.
eventually() {
	local deadline=$((SECONDS + 30)) printed
	until printed=$("${@:2}" 2>&1 || true) && [[ $printed =~ $1 ]]; do
		((SECONDS < deadline)) || { echo "gave up waiting for \"$1\" from ${*:2}, which printed: $printed"; return 1; }
		sleep 0.1
	done
}

# fails_over FOLDER NODE... uses the tenure in that folder. The first holder is `tenure hold`, and the second is `NODE... b`.
fails_over() {
	local PATH=$1:$PATH i
	local -x TENURE_SERVERS='127.0.0.1, 127.0.0.2, 127.0.0.3' TENURE_CERTS=certs/operator
	cd "$(mktemp -dp "$work")"
	eventually "^tenure $version," tenure version
	tenure certs init --nodes a,b --all-shards &>certs.log
	for i in 1 2 3; do
		tenure serve --name s$i --data-dir s$i --listen 127.0.0.$i --certs certs/server &>s$i.log &
	done
	tenure cluster init "$TENURE_SERVERS" --timeout 30s >init.log
	tenure hold orders --node a --certs certs/node-a --fenced --no-position --ttl 6s --promote 'echo promoted' --demote true --stop true &>a.log &
	local first=$!
	eventually promoted cat a.log
	"${@:2}" b &>b.log &
	eventually '"node":"b"' tenure lease get orders --json
	kill -KILL $first
	eventually leading cat b.log
	tenure backup . --keep 1 >backup.log
	eventually ^healthy tenure health --only-servers # The shard has lost a replica.
	kill $(jobs -pr)
	wait
	echo "ok after $SECONDS s: $1"
}

# follows_redis_page PROGRAM FOLDER types the page's commands, with only that program and the folder that has its haproxy.cfg.
follows_redis_page() {
	go test -C "$work/source" -vet=off -tags acceptance -count 1 -v -run '^TestAcceptanceRedisPage$' ./verify/e2e -pages.program "$1" -pages.deploy "$2" |
		tee "$work/source/page.log" | grep '^--- PASS'
}

git clone -q "$checkout" "$work/source"
cd "$work/source"
make -s rename MODULE=example.test/first/thoughts
make -s rename MODULE=$module.git # With .git, Go asks no web server where the repository is.
go vet -tags acceptance ./...
go list -C verify/drivers/etcd -m $module.git
go test ./verify/lint ./verify/mutants
git commit -qam "Name the module"
git tag $version
make -s dist
(cd dist && sha256sum --quiet --check SHA256SUMS)
make -s install PREFIX="$work/a prefix"
dist=$PWD/dist arch=$(go env GOARCH)

/usr/bin/python3 -m pip install -q --no-index --root-user-action=ignore --target "$work/python" "$dist/tenure_client-${version#v}-py3-none-any.whl"
python_node=(env PYTHONPATH="$work/python" /usr/bin/python3 -c '
import logging, sys, tenure_client
logging.basicConfig(level=logging.INFO)
tenure_client.Node("127.0.0.1", sys.argv[1], ["orders"], len, margin=0, certs="certs/node-b").ended.wait()')

root=$work/root
mkdir -p "$root/var/lib/dpkg"
dpkg=(dpkg --root "$root" --log /dev/null --force-script-chrootless --force-depends)
"${dpkg[@]}" --install "$dist/tenure_${version#v}_$arch.deb" &>"$root/dpkg.log"
grep -q ^tenure: "$root/etc/passwd"
perl -e 'do shift; exit !grep { "/usr/bin/tenure" =~ $_ } @{$nrconf{blacklist}}' "$root/etc/needrestart/conf.d/tenure.conf"
fails_over "$root/usr/bin" "${python_node[@]}"
follows_redis_page "$root/usr/bin/tenure" "$root/usr/share/tenure"
"${dpkg[@]}" --purge tenure &>"$root/dpkg.log"
test ! -e "$root/usr/bin/tenure"

mkdir "$work/unpacked"
tar -C "$work/unpacked" --strip-components=1 -xf "$dist/tenure_${version#v}_linux_$arch.tar.gz"
cmp "$work/unpacked/bin/tenure" "$work/a prefix/bin/tenure"
fails_over "$work/a prefix/bin" "${python_node[@]}"
make -s -C "$work/source" uninstall PREFIX="$work/a prefix"
test -z "$(find "$work/a prefix" -type f)"

mkdir "$work/database"
cd "$work/database"
GOBIN=$work/go-install go install $module.git/cmd/tenure@latest
follows_redis_page "$work/go-install/tenure" "$GOMODCACHE/$module.git@$version/deploy"
cat >main.go <<END
package main

import (
	"context"
	"log"
	"os"

	"$module.git/client"
)

func main() {
	node, err := client.Join(context.Background(), client.Config{
		Name: os.Args[1], Cluster: client.Cluster{Servers: []string{"127.0.0.1"}, Certs: "certs/node-b"}, Margin: client.NoMargin,
		OnLease: func(lease *client.Lease) { log.Print("leading ", lease.Shard()); <-lease.Context().Done() },
	})
	if err == nil {
		err = node.Stand(context.Background(), client.Candidacy{Shard: "orders"})
	}
	if err != nil {
		log.Fatal(err)
	}
	select {}
}
END
go mod init database &>go.log
go get $module.git/client &>go.log
go build
fails_over "$work/go-install" "$work/database/database"
