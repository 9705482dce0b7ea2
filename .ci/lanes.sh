# Runs checks side by side, for .ci/run and .ci/release. A lane is a function named lane_NAME. journal/proof/gate.md has the reasons.

export GOFLAGS="$(go env GOFLAGS) -count=1"

mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done)
declare -A running=()
ended=() failed=()
memory=$(mktemp -dt ci.XXX)
logs=out/ci
mkdir -p $logs
trap 'for group in "${!running[@]}"; do kill -KILL -- "-$group" 2>/dev/null || true; done; rmdir "$memory"' EXIT

# start NAME FIRST LAST starts a lane on the cores FIRST to LAST of 32, scaled to this machine.
# It has a loopback, a /dev/shm and a folder $memory of its own, and no process or file in memory outlives it.
start() {
	local name=$1 first=$(($2 * ${#cores[@]} / 32)) end=$((($3 + 1) * ${#cores[@]} / 32))
	local own=${cores[*]:first:end-first}
	export -f "lane_$name"
	set -m # A process group of its own, for the trap.
	(
		TIMEFORMAT="took %0R s, and %0U + %0S s of CPU"
		{
			time memory=$memory GOTMPDIR=$memory taskset -c "${own// /,}" \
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
		ended+=("${running[$group]}")
		unset "running[$group]"
	done
}

# compute NAME... runs lanes together on all the cores, and waits for every lane and for what it wrote. No lane that is held to the
# real clock may run meanwhile: even in the idle class they hold its servers up, and it fails by chance.
compute() {
	local name
	for name; do
		start "$name" 0 31
	done
	finish "${running[@]}"
	sync
	echo "finished computing after $SECONDS s"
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

# verdict waits for every lane, and exits. Often only the end of the output is kept, so it ends with each lane's time, then what
# each failure said, and last the names of the failures.
verdict() {
	local name
	finish "${running[@]}"
	for name in "${ended[@]}"; do
		printf '%-18s %-4s  %s\n' "$name" "$([[ " ${failed[*]} " == *" $name "* ]] && echo FAIL || echo ok)" "$(tail -n 1 "$logs/$name.log")"
	done
	if ((${#failed[@]} == 0)); then
		echo "PASS in $SECONDS s"
		exit 0
	fi
	for name in "${failed[@]}"; do
		echo "=== $name failed; all of its output is in $logs/$name.log, and \`$0 $name\` runs it alone"
		awk -f .ci/failures.awk "$logs/$name.log"
	done
	echo "=== what failed"
	for name in "${failed[@]}"; do
		awk -v names=yes -f .ci/failures.awk "$logs/$name.log" | sed "s/^/$name: /"
	done
	echo "FAIL after $SECONDS s: ${failed[*]}"
	exit 1
}
