#!/usr/bin/env bash
# Plays a workload as if on many machines, each of which is a network namespace here. Needs root and ip.
#
#   verify/lab/rehearse.sh WORKLOAD HOSTS PARTS OUT [FLAG...]
#
# The flags, such as --certs, go to every machine. LOAD is the seconds allowed for loading the state.
set -euo pipefail
if [[ -z ${REHEARSING:-} ]]; then
	# The namespaces and the bridge end with this script's last process.
	REHEARSING=1 exec unshare --net --mount "$0" "$@"
fi
workload=$1 hosts=$2 parts=$3 out=$4
shift 4
lab=$(dirname "$0")/../../bin/tenure-lab

mkdir -p "$out" /run/netns
mount -t tmpfs none /run/netns
ip link add name switch up type bridge
for i in $(seq $((hosts + parts))); do
	ip netns add "m$i"
	ip link add name "port$i" up master switch type veth peer name eth0 netns "m$i"
	ip -n "m$i" address add "10.0.0.$i/24" dev eth0
	ip -n "m$i" link set eth0 up
	ip -n "m$i" link set lo up
done
common=("$workload" --hosts "$(seq -s, -f 10.0.0.%g "$hosts")" --start-at $(($(date +%s) + ${LOAD:-20})) "$@")

servers=() fleet=()
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
for i in $(seq "$hosts"); do
	ip netns exec "m$i" "$lab" host "${common[@]}" --name "s$i" --out "$out/s$i" >"$out/s$i.log" 2>&1 &
	servers+=($!)
done
for i in $(seq 0 $((parts - 1))); do
	ip netns exec "m$((hosts + 1 + i))" "$lab" fleet "${common[@]}" --part "$i/$parts" --out "$out/$i" >"$out/$i.log" 2>&1 &
	fleet+=($!)
done
wait "${fleet[@]}" || true # The verdict says what went wrong.
kill "${servers[@]}" || true
wait
"$lab" check "$out" --out "$out"
