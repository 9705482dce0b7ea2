# Runs checks side by side, for .ci/run and .ci/release. A lane is a function named lane_NAME. journal/gate.md has the reasons.

# A core that runs only the idle class counts as free when a server wakes, as one at nice 19 does not. Without ionice that
# class would apply to the disk too, where its writes wait for up to 10 s, and others' syncs wait behind them.
export YIELD="nice -n 19 ionice -c 2 chrt --idle 0"
export GOFLAGS="$(go env GOFLAGS) -count=1"

mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
declare -A running=()
failed=()
memory=$(mktemp -dt ci.XXX)
logs=out/ci
mkdir -p $logs
trap 'for group in "${!running[@]}"; do kill -KILL -- "-$group" 2>/dev/null || true; done; rmdir "$memory"' EXIT

# start NAME FIRST LAST [COMMAND...] starts a lane on the cores FIRST to LAST of 32, scaled to this machine, under COMMAND if there is one.
# It has a loopback, a /dev/shm and a folder $memory of its own, and no process or file in memory outlives it.
start() {
	local name=$1 first=$(($2 * ${#cores[@]} / 32)) end=$((($3 + 1) * ${#cores[@]} / 32))
	local own=${cores[*]:first:end-first}
	export -f "lane_$name"
	set -m # A process group of its own, for the trap.
	(
		TIMEFORMAT="took %0R s, and %0U + %0S s of CPU"
		{
			time memory=$memory GOTMPDIR=$memory taskset -c "${own// /,}" "${@:4}" \
				unshare --net --ipc --pid --mount-proc --kill-child bash -euo pipefail -c "
					ip link set lo up; mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs $memory; lane_$name; exit"
		} </dev/null 2>&1 | tee "$logs/$name.log" | sed -u "s/^/$name: /"
	) &
	running[$!]=$name
	set +m
}

# finish NAME... waits for those lanes, and notes each that failed.
finish() {
	local group
	for group in "${!running[@]}"; do
		[[ " $* " == *" ${running[$group]} "* ]] || continue
		wait "$group" || failed+=("${running[$group]}")
		unset "running[$group]"
	done
}

# in_turn NAME... gives one lane after another all the cores.
in_turn() {
	local name
	for name; do
		start "$name" 0 31
		finish "$name"
	done
}

# require_lanes NAME... refuses a name that is no lane's.
require_lanes() {
	local name
	for name; do
		declare -F "lane_$name" >/dev/null || {
			echo "there is no lane $name; there are:" $(compgen -A function lane_ | sed s/lane_//) >&2
			exit 2
		}
	done
}

# verdict waits for every lane, and exits. It repeats what failed, since often only the end of the output is kept.
verdict() {
	local name
	finish "${running[@]}"
	if ((${#failed[@]} > 0)); then
		for name in "${failed[@]}"; do
			echo "=== $name failed; all of its output is in $logs/$name.log"
			awk -f .ci/failures.awk "$logs/$name.log"
		done
		echo "FAIL after $SECONDS s: ${failed[*]}"
		exit 1
	fi
	echo "PASS in $SECONDS s"
	exit 0
}
