#!/bin/bash
# One PostgreSQL node of three under `tenure hold`: the process that runs it, and all of its hooks.
# README.md says why no committed row can be lost.
#
#   NODE       its name               NODE_DIR   its directory
#   ADDRESS    its HOST:PORT          PEERS      the other two addresses
#
#   data/          PostgreSQL's
#   data/reigns    a token for each promotion in this data's history; the last is whose WAL it holds
#   promise        "TOKEN REIGN LSN": it has stopped following all before TOKEN, with this much WAL
#   role.conf      whom it follows, or whose acknowledgements it needs
set -euo pipefail

self=$(realpath "$0") shard=postgres
export PATH=$PATH:/usr/lib/postgresql/15/bin PGDATA=$NODE_DIR/data PGUSER=postgres PGDATABASE=postgres
cd "$NODE_DIR"

sql() { timeout --foreground 1 psql -XAtq -h "${1%:*}" -p "${1#*:}" -c "$2" 2>/dev/null; }
running() { pg_ctl status >/dev/null; }
is_primary() { [ "$(sql "$1" 'select pg_is_in_recovery()')" = f ]; }
reign() { tail -n 1 "${1:-data}/reigns"; }
promised() { cut -d ' ' -f 1 promise; }
halt() { pg_ctl stop --silent --mode "$1" 2>/dev/null || ! running; }

# write FILE replaces it with stdin, durably.
write() { cat >"$1.new" && sync "$1.new" && mv "$1.new" "$1" && sync "$(dirname "$1")"; }

# exclusively runs a command of this script while no other does. If it is killed, the lock goes with it.
exclusively() { flock --close lock "$self" "$@"; }

# PostgreSQL only ever starts as a standby. Nothing but the promote hook makes it a primary.
start() {
	touch data/standby.signal
	pg_ctl start --silent --log postgres.log -o "-h ${ADDRESS%:*} -p ${ADDRESS#*:}"
}

# seal TOKEN ends this node's part in every earlier reign, and then says how much WAL it is left with.
seal() {
	halt immediate
	write role.conf </dev/null
	start
	# With nobody to follow, this is where replay waits when it has used up the WAL.
	local lsn=
	until [ "$lsn" ]; do
		running
		lsn=$(sql "$ADDRESS" "select pg_last_wal_replay_lsn() - '0/0' from pg_stat_activity
			where wait_event = 'RecoveryRetrieveRetryInterval'") || true
	done
	echo "$1 $(reign) $lsn" | write promise
}

# clone TOKEN PRIMARY follows a new primary. The old data stays until the new is whole, and known to be of that reign.
clone() {
	rm -rf copy old
	timeout --foreground 60 pg_basebackup -h "${2%:*}" -p "${2#*:}" --pgdata copy --checkpoint fast --no-manifest
	[ "$(reign copy)" = "$1" ]
	halt immediate
	mv data old
	mv copy data
	sync .
	rm -rf old
}

# follow takes one step towards being a standby of whoever holds the lease.
follow() {
	[ -d data ] || mv copy data # A crash came between the two renames.
	running || start
	local servers holder token primary
	servers=$(jq -r '[.servers[].address] | join(",")' servers.json 2>/dev/null) # As hold last knew them.
	read -r holder token primary < <(tenure lease get $shard --servers "$servers" --json --timeout 1s 2>/dev/null |
		jq -r 'select(.holder) | "\(.holder) \(.token) \(.address)"') || return 0
	[ "$holder" != "$NODE" ] || return 0
	if ((token > $(promised))); then seal "$token"; fi
	if ((token == $(promised))) && [ ! -s role.conf ] && is_primary "$primary"; then
		clone "$token" "$primary"
		echo "primary_conninfo = 'host=${primary%:*} port=${primary#*:} application_name=reign_$token'" | write role.conf
		start
	fi
}

# position is a hint for Tenure's choice: the later reign first, and then the more WAL.
position() {
	sql "$ADDRESS" "select ($(wc -l <data/reigns)::bigint << 48) +
		(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0') where pg_is_in_recovery()"
}

# promise_of PEER prints the peer's promise, if it is for our token.
promise_of() { sql "$1" "select pg_read_file('../promise')" | grep "^$TENURE_TOKEN "; }

# outranks PEER succeeds if the peer has promised, and has nothing that we lack.
outranks() {
	local reign lsn our_reign our_lsn
	read -r _ our_reign our_lsn <promise
	read -r _ reign lsn < <(promise_of "$1") && ((our_reign > reign || our_reign == reign && our_lsn >= lsn))
}

# If promote fails, hold releases the lease, and the canvass is run again.
promote() {
	((TENURE_TOKEN > $(promised))) # One promotion to a token.
	local peer=${PEERS% *} other=${PEERS#* }
	# We seal last. If the old primary still runs, whoever seals first falls behind.
	until promise_of "$peer" >/dev/null; do
		read -r peer other <<<"$other $peer"
		sleep 0.05
	done
	seal "$TENURE_TOKEN"
	outranks "$peer" || outranks "$other"
	echo "$TENURE_TOKEN" | cat data/reigns - | write data/reigns
	# With a restart, the setting is in force in every process before the first commit. A reload is not.
	echo "synchronous_standby_names = 'ANY 1 (reign_$TENURE_TOKEN)'" | write role.conf
	halt fast
	start
	pg_ctl promote --silent
}

# may_lead succeeds from just before a promotion until the demotion after it, and for a primary of any other making.
may_lead() { grep -q synchronous_standby_names role.conf || { [ ! -e data/standby.signal ] && running; }; }

# hold runs this twice a second on a standby too, which it must neither disturb nor wait for.
demote() { ! may_lead || exclusively abdicate; }

abdicate() {
	may_lead || return 0
	halt fast
	write role.conf </dev/null
}

stop() {
	pg_ctl stop --silent --mode immediate --timeout 1 2>/dev/null || ! running || {
		local postmaster
		postmaster=$(head -n 1 data/postmaster.pid)
		pkill -KILL --parent "$postmaster" || true
		kill -KILL "$postmaster"
	}
}

# init DIR DIR makes this node's data, and the same for the other two.
init() {
	initdb --auth trust --username postgres --no-instructions >/dev/null
	cat >>data/postgresql.conf <<-END
		unix_socket_directories = ''
		recovery_target_timeline = current
		wal_retrieve_retry_interval = 200ms
		wal_keep_size = 1GB
		include '../role.conf'
	END
	echo 'host all,replication all 127.0.0.0/8 trust' >data/pg_hba.conf
	echo 0 >data/reigns
	echo 0 0 0 >promise
	touch role.conf
	for other; do cp -a . "$other"; done
}

run() {
	tenure hold $shard --node "$NODE" --address "$ADDRESS" --state-file servers.json \
		--position "'$self' position" --check "'$self' is_primary $ADDRESS" \
		--promote "'$self' exclusively promote" --promote-time 10s \
		--demote "'$self' demote" --demote-time 2s \
		--stop "'$self' stop" --stop-time 1500ms &
	local hold=$!
	trap 'kill $hold' TERM INT
	while kill -0 $hold 2>/dev/null; do
		exclusively follow || true
		sleep 0.1 || true
	done
	halt fast
}

"$@"
