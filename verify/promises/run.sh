#!/usr/bin/env bash
# run.sh SEED [CHECK...] holds this checkout to its promises, by the records of clients: see docs/evidence/promises.md.
# It needs root, `make packages`, and 16 cores on which nothing else runs. The logs are left in out/promises/SEED.
set -euo pipefail
cd "$(dirname "$0")/../.."
seed=${1:?give a seed that nobody has used}
out=$PWD/out/promises/$seed
released=${RELEASED:-f716d47a} # The release before this one.
export CGO_ENABLED=0

databases() { "$out/bin/databases" faults "$1" --program "$out/bin/tenure" --seed "$seed" --shards 2 --failsafe --each "${@:2}"; }

# lab NAME PROGRAM ARGUMENT... gives the lab a network of its own.
lab() { unshare --net sh -c 'ip link set lo up; exec "$@"' sh "$2" run --seed "$seed" --out "$out/$1" "${@:3}"; }

check_audit() { "$out/bin/audit" -tenure "$out/bin/tenure" -seed "$seed" -out "$out/audit"; }
check_redis() { databases redis; }
check_orders() { databases redis --orders --only can-stop,never-zone,accept-loss,restore; }
check_postgres() { databases postgres; }
check_mariadb() { databases mariadb; }
check_quorum() { lab quorum "$out/bin/tenure-lab" workloads/every-fault.yaml --positions quorum; }

# An outage rightly stops a lease that is too new to have sponsors, or has one that died in the last 10 s, and the lab would call that lost.
# So nothing is handed over, and the outage comes once the nodes are back.
check_failsafe() {
	sed 's/^handovers_per_s:.*/handovers_per_s: 0/; /id: outage/s/delay_s: 1,/delay_s: 15,/' workloads/every-fault.yaml >"$out/failsafe.yaml"
	lab failsafe "$out/bin/tenure-lab" "$out/failsafe.yaml" --positions quorum --failsafe --style riding
}

check_formats() {
	cd verify/e2e
	unshare --net sh -c 'ip link set lo up; exec "$0" -test.v -test.run WhatEachFormatStoredOpensWhole' "$out/bin/e2e.test"
}

# The fleet is a tenth of the workload's, and is the earlier release's too, since nodes are upgraded last.
check_upgrade() {
	awk '/^(nodes|shards|state_mb|writes_per_s|reads_per_s):/ { $2 /= 10 } /^server_cores:/ { $2 = 1 } 1' \
		workloads/fleet/rolling-upgrade.yaml >"$out/rolling-upgrade.yaml"
	lab upgrade "$out/released/tenure-lab" "$out/rolling-upgrade.yaml" --program "$out/released/tenure" --next "$out/bin/tenure"
}

run() {
	local began=$SECONDS verdict=passed
	if [[ " $wanted " == *" $1 "* ]]; then
		("check_$1") &>"$out/$1.log" || verdict=FAILED
		echo "$1 $verdict in $((SECONDS - began)) s: $(tail -n 1 "$out/$1.log")" | tee -a "$out/verdicts"
	fi
}

all='audit redis orders postgres mariadb quorum failsafe formats upgrade'
wanted=${*:2}
wanted=${wanted:-$all}
for name in $wanted; do
	[[ " $all " == *" $name "* ]] || { echo "$name is none of: $all" >&2; exit 2; }
done

rm -rf "$out"
mkdir -p "$out/source"
go build -trimpath -o "$out/bin/" ./cmd/... ./verify/audit ./verify/databases
go test -trimpath -vet=off -c -o "$out/bin/" ./verify/e2e
git archive "$released" | tar -xC "$out/source"
go build -C "$out/source" -trimpath -buildvcs=false -o "$out/released/" ./cmd/...
rm -r "$out/source"

# The audit and the lab judge waits, so each has cores to itself if there are enough. The databases are held to no time.
mapfile -t cores < <(for range in $(sed -n 's/,/ /g; s/^Cpus_allowed_list://p' /proc/self/status); do seq "${range%-*}" "${range#*-}"; done)
on() {
	local IFS=,
	((${#cores[@]} < 16)) || taskset -pc "${cores[*]:$1:$2}" $BASHPID >/dev/null
}
(on 0 6; run audit; run formats) &
(on 6 6; run quorum; run failsafe; run upgrade) &
for name in redis orders postgres mariadb; do
	(on 12 4; run $name) &
done
wait
rm -r "$out/bin" "$out/released"
test "$(grep -c '^[a-z]* passed' "$out/verdicts")" = "$(wc -w <<<"$wanted")"
