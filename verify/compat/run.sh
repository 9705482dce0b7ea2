#!/usr/bin/env bash
# Runs other projects' tests of etcd, unchanged, against clusters of three Tenure servers. `make compat` installs what
# it needs and runs it, as root on Debian 12.
#
#   verify/compat/run.sh etcdctl import concurrency vitess patroni
#   ETCD=/usr/bin/etcd verify/compat/run.sh patroni            # the same against a real etcd
#
# Each suite is fetched into a temporary directory, which is kept if it fails. A suite that cannot be fetched fails,
# and so does one in which fewer tests pass than pass on etcd.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
export CGO_ENABLED=0

ETCD_TESTS=go.etcd.io/etcd/tests/v3@v3.7.5
VITESS=v0.24.4
PATRONI=4.0.7 PATRONI_IN=trixie

fail() { echo "$*" >&2; exit 1; }

# expect COUNT PATTERN: that many lines of the suite's output must match.
expect() { test "$(grep -cE -- "$2" output)" = "$1" || fail "expected $1 lines that match '$2'"; }

await() {
	local deadline=$((SECONDS + 30))
	until "$@" >/dev/null 2>&1; do
		test $SECONDS -lt $deadline || fail "gave up waiting for: $*"
		sleep 0.1
	done
}

start_etcd() {
	etcd --data-dir data >etcd.log 2>&1 &
	await etcdctl get anything
}

fetch_etcdctl() { command -v etcdctl >/dev/null || fail "etcdctl is not installed"; }

run_etcdctl() {
	start_etcd

	echo "Eight holders of one lock each add one to a number, slowly."
	echo 0 >number
	local holders=()
	for _ in $(seq 8); do
		timeout 30 etcdctl lock counter -- sh -c 'n=$(cat number); sleep 0.1; echo $((n + 1)) >number' &
		holders+=($!)
	done
	for holder in "${holders[@]}"; do wait "$holder"; done
	test "$(cat number)" = 8 || fail "they counted to $(cat number)"

	echo "A lock outlasts its ttl while its holder lives, and passes on when it is killed."
	etcdctl lock --ttl 2 crash >held &
	local holder=$!
	await test -s held
	if timeout 4 etcdctl lock crash true; then fail "the lock was taken from a live holder"; fi
	kill -KILL $holder
	timeout 10 etcdctl lock crash true

	echo "A second candidate is elected when the first resigns, and not before. An observer sees both."
	etcdctl elect office first >first &
	local first=$!
	await grep -qx first first
	etcdctl elect --listen office >seen &
	await grep -qx first seen
	etcdctl elect office second >second &
	sleep 1
	test ! -s second || fail "two were elected"
	kill -INT $first
	await grep -qx second second
	await grep -qx second seen
}

fetch_import() { test -x /usr/bin/etcd || fail "etcd is not installed"; }

# Our own test, of `tenure etcd import` from a real etcd that has TLS and passwords.
run_import() {
	start_etcd
	openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O=old -addext subjectAltName=IP:127.0.0.1 -keyout key -out cert
	local url=https://127.0.0.1:12379
	/usr/bin/etcd --data-dir old --listen-peer-urls http://127.0.0.1:12380 --listen-client-urls $url --advertise-client-urls $url \
		--cert-file cert --key-file key --trusted-ca-file cert --client-cert-auth >old.log 2>&1 &
	local old=(etcdctl --endpoints $url --cacert cert --cert cert --key key) lease
	await "${old[@]}" put /fleet-2/key "is not under the prefix"
	lease=$("${old[@]}" lease grant 600 | cut -d ' ' -f 2)
	"${old[@]}" put --lease "$lease" /fleet/leader first
	printf '\0\377' | "${old[@]}" put $'/fleet/\xff'
	for page in 1 2 3; do { echo; seq -f "put /fleet/$page/%g value" 100; echo; echo; } | "${old[@]}" txn >/dev/null; done
	"${old[@]}" user add root:secret
	"${old[@]}" auth enable
	old+=(--user root:secret)

	import() {
		TENURE_FROM_PASSWORD=secret tenure etcd import /fleet/ --to localhost:2379 \
			--from $url --from-cacert cert --from-cert cert --from-key key --from-user root "$@" 2>&1 | tee output
	}
	refused() { if import "$@"; then fail "it was not refused"; fi; }
	contents() { "$@" --prefix --write-out fields | grep -aE '^"(Key|Value|Lease)"'; }
	equal() { cmp <(contents "${old[@]}" get /fleet/) <(contents etcdctl get /); }

	import --dry-run
	test -z "$(etcdctl get --prefix /)" || fail "a dry run wrote"
	import
	expect 1 '302 created'
	equal
	etcdctl lease timetolive "$lease" | grep 'granted with TTL(600s)'
	import
	expect 1 '302 already there'

	echo "Keys that differ are overwritten only when that is asked for."
	"${old[@]}" put /fleet/1/1 newer
	"${old[@]}" del /fleet/1/2
	refused
	expect 2 '"/fleet/1/[12]"'
	etcdctl get /fleet/1/1 | grep -x value
	import --overwrite
	equal

	echo "The key of a client that has moved is never overwritten."
	etcdctl put --lease "$(etcdctl lease grant 600 | cut -d ' ' -f 2)" /fleet/leader second
	refused --overwrite
	etcdctl get /fleet/leader | grep -x second
}

fetch_concurrency() {
	go mod init suite
	go get "$ETCD_TESTS"
	cp "$(go list -m -f '{{.Dir}}' "${ETCD_TESTS%@*}")"/integration/clientv3/concurrency/*_test.go .
	rm -f main_test.go example_stm_test.go # STM reads old revisions, which Tenure does not keep.
	cp "$here/testdata/main_test.go" .
	go test -mod=mod -vet=off -c -o suite.test
}

run_concurrency() {
	start_etcd
	./suite.test -test.v -test.timeout 2m | tee output
	expect 9 '^--- PASS'
}

fetch_vitess() {
	go mod init suite
	go get -t "vitess.io/vitess/go/vt/topo/etcd2topo@$VITESS"
	go test -vet=off -c -o suite.test vitess.io/vitess/go/vt/topo/etcd2topo
	go build -mod=mod -o bin/ vitess.io/vitess/go/cmd/vtctldclient
}

run_vitess() {
	TMPDIR=$PWD ./suite.test -test.v -test.timeout 5m 2>vitess.log | tee output
	expect 5 '^--- PASS'
}

# Patroni's features are only in its source package, and in a later Debian than ours. This asks the machine's own
# mirror for that, with lists of its own, so that the machine's sources stay as they are.
fetch_patroni() {
	local mirror apt
	mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sort -u | sed -n 1p)
	test -n "$mirror" || fail "apt knows no Debian mirror: run apt-get update"
	mkdir -p apt/lists/partial
	echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $PATRONI_IN main" >apt/sources.list
	apt=(apt-get -o Dir::Etc::SourceList="$PWD/apt/sources.list" -o Dir::Etc::SourceParts=- -o Dir::State::Lists="$PWD/apt/lists" -o Dir::Cache="$PWD/apt")
	"${apt[@]}" update
	(cd apt && "${apt[@]}" source --download-only patroni)
	tar -xf "apt/patroni_$PATRONI.orig.tar.gz" --strip-components 1
	chown -R postgres .
}

# Five scenarios are skipped, as on etcd: they need the Citus extension.
run_patroni() {
	setpriv --reuid postgres --regid postgres --init-groups \
		env -i HOME="$PWD" TMPDIR="$PWD" DCS=etcd3 PYTHONPATH="$PWD" PATH="$PWD/bin:/usr/lib/postgresql/15/bin:/usr/bin:/bin" \
		/usr/bin/python3 -m behave | tee output
	expect 1 '^64 scenarios passed, 0 failed, 5 skipped'
}

# A suite runs with a network and processes of its own: it has its usual ports, and leaves nothing behind.
if [ "${1-}" = --isolated ]; then
	ip link set lo up
	PATH=$PWD/bin:$PATH "run_$2"
	exit
fi

test $# -gt 0 || fail "name some of: etcdctl import concurrency vitess patroni"
for suite; do
	dir=$(mktemp -d -t "tenure-compat-$suite-XXXXXX") began=$SECONDS
	trap 'echo "compat: $suite FAILED; see $dir" >&2' EXIT
	chmod 755 "$dir"
	go build -C "$here" -o "$dir/bin/" ./etcd tenure/cmd/tenure
	test -z "${ETCD-}" || cp "$ETCD" "$dir/bin/etcd"
	cd "$dir"
	"fetch_$suite"
	unshare --net --pid --mount-proc --kill-child "$here/run.sh" --isolated "$suite"
	cd "$here"
	rm -rf "$dir"
	trap - EXIT
	echo "compat: $suite passed in $((SECONDS - began)) s"
done
