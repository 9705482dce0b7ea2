//go:build linux

package main

func (mariadbEngine) administration() administration {
	const client = `export MYSQL_PWD=secret; at="--no-defaults --protocol tcp -h $HOST -P $PORT"
		ask() { mariadb $at -u ${AS:-tenure} -NBn -e "$1"; }
		sleeping() { await "is \"SELECT count(*) > 0 FROM information_schema.processlist WHERE state = 'User sleep'\" 1"; }`
	// Each row is a transaction, so that the server is far ahead by its count.
	const ownRows = `$(seq -f 'INSERT INTO app.written VALUES (%g);' -300 -1)`
	return administration{client, map[string]script{
		"fill-disk": {then: `ask "CREATE TABLE app.bulk AS SELECT repeat('x', 1000000) AS b" &`},
		// The rig rebuilds a server from the holder's binary log, so one that may come to lead must keep that.
		"reset-log":       {at: []part{leading, lagging}, then: `rm $DIR/bin.*`},
		"damage-log":      {then: `log=$(ls $DIR/relay.0* $DIR/bin.0* -t 2>/dev/null | head -1) || true; truncate -s $(($(stat -c %s $log) * 2 / 3)) $log`},
		"name-another":    {},
		"replace-machine": {},

		"write-locally": {do: `ask "` + ownRows + `" || ! is 'SELECT count(*) FROM app.written WHERE n < 0' 0`},
		"promote-by-hand": {do: `await "ask 'STOP SLAVE; RESET SLAVE ALL; SET GLOBAL read_only = 0'"
			ask "` + ownRows + `" || ! is 'SELECT count(*) FROM app.written WHERE n < 0' 0`},
		"restore-dump": {at: anywhere, save: `mariadb-dump $at -u tenure --databases tenure >dump; grep INSERT dump`, do: `mariadb $at -u tenure <dump`},
		"drop-token":   {at: anywhere, do: `ask 'DROP DATABASE tenure'`},

		"hold-lock":        {do: `ask 'FLUSH TABLES WITH READ LOCK; SELECT SLEEP(600)' & sleeping`},
		"lock-token":       {at: anywhere, do: `ask 'LOCK TABLES tenure.epoch WRITE; SELECT SLEEP(600)' & sleeping`},
		"busy-session":     {do: `AS=app ask 'BEGIN; INSERT INTO app.written VALUES (-1); SELECT SLEEP(600)' & sleeping`},
		"fill-connections": {},
		// Only the first commit of a group waits for a standby, and the others wait for that one.
		"cancel-commit": {then: `ask 'INSERT INTO app.written VALUES (-1)' && touch confirmed &
			cancel() { for id in $(ask "SELECT id FROM information_schema.processlist WHERE state LIKE '%semi-sync%'"); do ask "KILL QUERY $id" || true; done; }
			await "cancel; ! kill -0 $!"`},

		"undo-quorum":       {do: `ask 'SET GLOBAL rpl_semi_sync_master_enabled = 0, GLOBAL rpl_semi_sync_slave_enabled = 0'`},
		"weaken-commits":    {do: `ask 'SET GLOBAL rpl_semi_sync_master_timeout = 1, GLOBAL sync_binlog = 0'`, undo: `ask 'SET GLOBAL sync_binlog = 1' || true`},
		"lock-out-standbys": {do: `ask "DROP USER $(ask "SELECT group_concat(quote(user)) FROM mysql.user WHERE user LIKE 'tenure-standby%'")"`},
		"stop-receiving":    {do: `ask 'STOP SLAVE IO_THREAD'`},
		"pause-replay":      {do: `ask 'STOP SLAVE SQL_THREAD'`},
		"delay-replay": {do: `await "ask 'STOP SLAVE; CHANGE MASTER TO master_delay = 3600; START SLAVE'"`,
			undo: `! ask 'SHOW SLAVE STATUS' | grep -w 3600 || ask 'STOP SLAVE; CHANGE MASTER TO master_delay = 0' || true`},
		"filter-replay": {do: `await "ask \"STOP SLAVE; SET GLOBAL replicate_ignore_table = 'app.written'; START SLAVE\""`,
			undo: `! is 'SELECT @@replicate_ignore_table' app.written || ask "STOP SLAVE; SET GLOBAL replicate_ignore_table = ''" || true`},
	}}
}
