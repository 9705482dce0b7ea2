#!/bin/bash
# A reference set of hooks, by docs/use/hold.md, around a Redis whose data is one set that only grows. So its size is the offset.
# Applications may write only from the end of a promotion. The file `promoted` names the process that we have promoted,
# and `forked` says that somebody else has promoted one, whose data then counts for nothing until it has copied the holder's.
set -euo pipefail
cd "$TENURE_SHARD"
port=$(sed -n 's/^port //p' redis.conf)
cli() { REDISCLI_AUTH=secret redis-cli -e --raw --user hooks -h 127.0.0.1 -p "$port" "$@"; }
primary() { [[ $(cli ROLE) == master* ]]; }
ours() { [[ -e promoted && $(<promoted) == "$(<pid)" ]]; }
pids() { if [[ -s pid ]] && grep -qs '(redis-server) [^Z]' "/proc/$(<pid)/stat"; then cat pid; fi; }

position() {
	if [[ -e forked ]] || { primary && ! ours; }; then
		echo 0 0
	else
		cli EVAL_RO "return (redis.call('GET', 'epoch') or 0) .. ' ' .. redis.call('SCARD', 'written')" 0
	fi
}

promote() {
	local reached epoch offset
	demote
	[[ ! -e forked ]]
	cli REPLICAOF 127.0.0.1 0
	reached=$(position)
	read -r epoch offset <<<"$reached"
	((epoch > TENURE_OFFERED_EPOCH || (epoch == TENURE_OFFERED_EPOCH && offset >= TENURE_OFFERED_OFFSET)))
	cp pid promoted
	cli REPLICAOF NO ONE
	cli SET epoch "$TENURE_TOKEN"
	cli ACL SETUSER default +@write
}

demote() {
	local role
	[[ $(pids) ]] || return 0
	role=$(cli ROLE) || [[ $role == LOADING* ]]
	if [[ $role == master* ]]; then
		ours || touch forked
		cli ACL SETUSER default -@write
		cli REPLICAOF 127.0.0.1 0
		rm -f promoted
	fi
}

follow() {
	demote
	cli REPLICAOF "$TENURE_HOLDER_ADDRESS" "$port"
	if [[ -e forked && $(cli ROLE) == *$'\nconnected\n'* ]]; then rm forked; fi
}

check() { ours && primary; }

stop() {
	while [[ $(pids) ]]; do
		kill -KILL "$(<pid)" || true
		sleep 0.01
	done
}

case $1 in
position | pids) "$1" ;;
*) "$1" >/dev/null ;;
esac
