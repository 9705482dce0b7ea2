#!/usr/bin/env bash
# Runs a workload in the lab while etcd's API is flooded at every server. It fails if the lab does, if the leader changes, or if a
# lease of either kind is lost. Run it as root from the top of the repository, after `make build drivers`:
#
#   verify/compat/flood.sh WORKLOAD LAB_CORES FLOOD_CORES [FLAGS OF etcd-load flood]
#   verify/compat/flood.sh workloads/bench/etcd-api-flood.yaml 0-23 24-31
set -euo pipefail

# The lab runs this script as its servers' program.
if [ "${1-}" = serve ]; then
	address=$(sed -E 's/.* --listen ([^ ]*):[0-9]+.*/\1/' <<<"$*"):2379
	echo "$$ $address" >>"$FLOOD_SERVERS"
	exec bin/tenure "$@" --etcd-listen "$address"
fi

test $# -ge 3 || { echo "give a workload, the lab's cores and the flood's" >&2; exit 2; }
dir=$(mktemp -d -t tenure-flood-XXXXXX)
export FLOOD_SERVERS=$dir/servers
taskset -c "$2" bin/tenure-lab run "$1" --program "$(realpath "$0")" --out "$dir/run" >"$dir/output" 2>&1 &
lab=$!
trap 'kill $lab 2>/dev/null || true; echo "flood: FAILED; see $dir" >&2' EXIT
until grep -qs 'nodes ready' "$dir/output"; do kill -0 $lab; sleep 0.2; done

failed=0
read -r server _ <"$FLOOD_SERVERS"
mapfile -t addresses < <(cut -d ' ' -f 2 "$FLOOD_SERVERS")
nsenter --net --target "$server" taskset -c "$3" bin/etcd-load flood "${addresses[@]}" "${@:4}" &
flood=$!
wait $lab || failed=1
if kill $flood 2>/dev/null; then echo "the flood has outlasted the workload" >&2; failed=1; fi
wait $flood || failed=1
grep '^verdict=' "$dir/output"
test $failed = 0
grep -q 'leader_changes=0' "$dir/output"
trap - EXIT
rm -rf "$dir"
