#!/usr/bin/env bash
# Runs in the machine that run.sh boots. It founds a cluster of one server under the systemd unit, installed as
# docs/operate/production.md says, and two in containers, and has each sort lead, crash, stop and fetch a snapshot.
set -euo pipefail
trap 'test $? = 0 || { journalctl -u tenure -n 30 --no-pager; docker ps -a; docker logs -n 20 s2; }' EXIT

check() { echo "check: $*"; }
eventually() {
	for _ in $(seq 90); do "$@" >/dev/null 2>&1 && return || sleep 1; done
	"$@"
}
prints() { test "$("${@:2}")" = "$1"; }
unit() { systemctl show tenure --value -p "$1"; }
container() { docker inspect -f "$2" "$1"; }
settled() { tenure health --strict && tenure cluster status --json | jq -e '.change == null and all(.progress[]; .ready)'; }
call() { curl -sSL --fail-with-body --retry 9 --cacert certs/node-db/ca.crt --cert certs/node-db/tls.crt --key certs/node-db/tls.key -d "$2" "https://$s1:7402/v1/$1"; }

s1=172.30.0.1 s2=172.30.0.2 s3=172.30.0.3
export PATH=/usr/local/bin:$PATH TENURE_CERTS=/root/certs/operator TENURE_SERVERS=$s1,$s2,$s3 TENURE_TIMEOUT=60s
cd /root
cp -r /mnt/.dockerignore /mnt/bin /mnt/deploy .
systemctl start systemd-user-sessions docker
docker network create --subnet 172.30.0.0/24 tenure
bin/tenure certs init --hosts $s1,$s2,$s3
bin/tenure certs issue node db

check "the unit starts"
useradd --system tenure
install bin/tenure /usr/local/bin/
install -D -o tenure -m 600 -t /etc/tenure/certs certs/server/*
printf 'TENURE_LISTEN=0.0.0.0\nTENURE_ZONE=a\n' >/etc/tenure/env
echo TENURE_ELECTION_TIMEOUT=2s >>/etc/tenure/env # The processor is emulated.
cp deploy/tenure.service /etc/systemd/system/ && systemctl enable --now tenure

check "the image builds, and its containers become healthy"
docker build -f deploy/Dockerfile -t tenure .
install -D -o 65532 -m 600 -t /srv/certs certs/server/*
run() {
	docker run -d --name "$1" --network tenure --ip "$2" -v "$1:/data" -v /srv/certs:/certs:ro --ulimit nofile=131072 --read-only --cap-drop ALL \
		tenure serve --name "$1" --certs /certs --election-timeout 2s
}
run s2 $s2
run s3 $s3
eventually prints healthy container s2 '{{.State.Health.Status}}'

check "they found a cluster, which takes a write"
tenure cluster init $s1 $s2 $s3
eventually settled
mine='"shard": "orders", "node": "db", "incarnation": '$(call node/register '{"node": "db"}' | jq .incarnation)
token=$(call lease/acquire "{$mine, \"ttl\": \"60s\"}" | jq .token)
call meta/put "{$mine, \"token\": $token, \"key\": \"k\", \"value\": \"aGk=\"}"

# A backup makes a checkpoint, and so uses what else the sandbox might forbid.
serves() {
	eventually settled
	eventually tenure cluster transfer "$1"
	prints hi tenure meta get orders k
	tenure backup "$1.backup"
}
serves t1
serves s2

check "systemd restarts a server that is killed"
kill -KILL "$(unit MainPID)"
eventually prints 1 unit NRestarts
serves t1

check "the unit stops cleanly while it leads, and recovers from an empty disk"
systemctl stop tenure
prints success unit Result
prints 0 unit ExecMainStatus
rm -r /var/lib/tenure
systemctl start tenure
eventually sh -c 'tenure cluster history | grep "done.*a repair"'
serves t1

check "a container stops cleanly, and another carries on from its volume"
serves s2
config=$(tenure cluster status --json | jq .config)
docker stop s2
prints 0 container s2 '{{.State.ExitCode}}'
docker rm s2
run s2 $s2
serves s2
test "$(tenure cluster status --json | jq .config)" = "$config"

check "a container recovers from an empty volume, and the image serves for commands"
docker rm -f s3
docker volume rm s3
run s3 $s3
eventually sh -c 'tenure cluster history | grep -c "done.*a repair" | grep 2'
serves s3
docker run --rm --network tenure -v /srv/certs:/certs:ro tenure health --certs /certs --servers $s1

tenure cluster history

check "the sandbox was in force throughout"
grep -E '^Seccomp:\s+2' "/proc/$(unit MainPID)/status"
grep -E '^Max open files +131072' "/proc/$(unit MainPID)/limits"
prints 0 unit NRestarts
echo "every check passed"
