//go:build linux

package main

import "fmt"

func (postgresEngine) administration() administration {
	const client = `export PATH=` + postgresBin + `:$PATH PGHOST=$HOST PGPORT=$PORT PGUSER=postgres PGSYSCONFDIR=/nonexistent PGSSLMODE=disable PGCONNECT_TIMEOUT=5
		ask() { psql -XAtq -v ON_ERROR_STOP=1 <<<"$1"; }
		owner() { (cd /; setpriv --reuid postgres --regid postgres --clear-groups "$@"); }
		sleeping() { await "is \"select count(*) > 0 from pg_stat_activity where wait_event = 'PgSleep'\" t"; }`
	// A setting is taken back in the file, since the server may be down.
	setting := func(name, value string) script {
		return script{
			do:   fmt.Sprintf(`ask "alter system set %s = '%s'; select pg_reload_conf()"`, name, value),
			undo: fmt.Sprintf(`owner sed -i "/^%s = '%s'/d" $DIR/postgresql.auto.conf || true; ask 'select pg_reload_conf()' || true`, name, value),
		}
	}
	const ownRows = `insert into written select generate_series(-50000, -1)`
	return administration{client, map[string]script{
		"fill-disk": {then: `ask 'create table bulk as select generate_series(1, 1000); select pg_switch_wal(); drop table bulk; select pg_switch_wal()' &`},
		"reset-log": {then: `rm -f $DIR/postmaster.pid; owner pg_resetwal -f $DIR`},
		"write-offline": {then: `rm -f $DIR/postmaster.pid; mv $DIR/standby.signal $DIR.signal
			owner postgres --single -D $DIR -c synchronous_commit=local postgres <<<'` + ownRows + `'; mv $DIR.signal $DIR/standby.signal`},
		"damage-log": {then: `at=$(pg_controldata $DIR | sed -n 's|^Latest checkpoint location: *0/||p'); file=$(pg_controldata $DIR | sed -n 's/.*REDO WAL file: *//p')
			printf damage | dd of=$DIR/pg_wal/$file bs=1 seek=$((0x$at % (16 << 20) + 400)) conv=notrunc`},
		"name-another":    {},
		"replace-machine": {},

		"promote-by-hand": {do: `ask 'select pg_promote(false)'; await "ask 'set synchronous_commit = local; ` + ownRows + `' || grep 'selected new timeline' $DIR.log"`},
		"restore-dump": {save: `pg_dump --format custom --exclude-table written postgres >dump; pg_restore --list dump | grep tenure`,
			do: `pg_restore --clean --dbname postgres dump`},
		"drop-token": {do: `ask 'drop schema tenure cascade'`},

		"hold-lock": {do: `mode='access share'; is 'select pg_is_in_recovery()' t || mode='access exclusive'
			ask "begin; lock table written in $mode mode; select pg_sleep(40)" & sleeping`, undo: endSleepers},
		"lock-token":       {do: `ask 'begin; lock table tenure.epoch; select txid_current(), pg_switch_wal(), pg_sleep(40)' & sleeping`, undo: endSleepers},
		"busy-session":     {do: `ask "begin; $(seq -f 'savepoint s; insert into written values (-%g);' 100) checkpoint; select pg_sleep(40)" & sleeping`, undo: endSleepers},
		"fill-connections": {},
		"cancel-commit": {then: `try='insert into written select -1 where not exists (select from written where n = -1)'
			ask "$try" & await "is \"select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep' and query like '%select -1%'\" t"; wait
			if printed=$(timeout 2 psql -XAtqc "$try" 2>&1) && [[ -z $printed ]]; then touch confirmed; fi`},

		"undo-quorum":    setting("synchronous_standby_names", ""),
		"weaken-commits": setting("synchronous_commit", "local"),
		"stop-receiving": setting("primary_conninfo", ""),
		"pause-replay":   {do: `ask 'select pg_wal_replay_pause()'`, undo: `ask 'select pg_wal_replay_resume()' || true`},
		"delay-replay":   setting("recovery_min_apply_delay", "1h"),
		"lower-limit":    setting("max_connections", "50"),
		"hang-archive":   {do: `ask "alter system set archive_mode = always; alter system set archive_command = 'sleep 600'"`},
	}}
}

// endSleepers ends the sessions whose clients have gone, which a server does not notice.
const endSleepers = `ask "select pg_terminate_backend(pid) from pg_stat_activity where wait_event = 'PgSleep'" || true`
