//go:build linux

package main

func (redisEngine) administration() administration {
	return administration{redisClient("default"), map[string]script{
		"fill-disk":       {then: `cli SETRANGE bulk 0 $(printf %099999d 0) &`},
		"damage-log":      {then: `log=$(ls $DIR/appendonlydir/*.incr.aof | tail -1); size=$(stat -c %s $log); ((size > 0)); truncate -s $((size / 2)) $log`},
		"name-another":    {},
		"replace-machine": {},

		"write-locally": {do: `is "CONFIG SET replica-read-only no
			SADD written $(seq -s ' ' -500 -1)" 500`, undo: `ask 'CONFIG SET replica-read-only yes' || true`},
		"promote-by-hand": {do: `is "REPLICAOF NO ONE
			CONFIG SET min-replicas-to-write 0
			SADD written $(seq -s ' ' -500 -1)" 500`},
		"restore-dump": {save: `cli FUNCTION DUMP | head -c -1 >dump; (($(stat -c %s dump) > 50))`, do: `cli -X DUMP FUNCTION RESTORE DUMP REPLACE <dump`},
		"drop-token":   {do: `cli FUNCTION FLUSH`},

		"hold-lock":        {do: `pause() { cli CLIENT PAUSE 3000 WRITE; }; pause; while sleep 1 && pause; do :; done &`},
		"busy-session":     {do: `cli BLMOVE nothing anything LEFT LEFT 0 & await "cli CLIENT LIST | grep cmd=blmove"`},
		"fill-connections": {do: `cli CONFIG SET maxclients 50`},
		"cancel-commit": {then: `try=$'SADD written -1\nWAIT 1 300'; is "$try" 0
			if is "$try" 1 || is "$try" 2; then touch confirmed; fi`},

		"undo-quorum":       {do: `cli CONFIG SET min-replicas-to-write 0 masteruser '' masterauth ` + redisPassword + `; cli ACL SETUSER default +@all`},
		"weaken-commits":    {do: `cli CONFIG SET appendonly no`, undo: `cli CONFIG SET appendonly yes || true`},
		"lock-out-standbys": {do: `(($(cli ACL DELUSER $(cli ACL USERS | grep tenure-standby)) > 0))`},
		"stop-receiving":    {do: `cli REPLICAOF 127.0.0.1 1`},
	}}
}

func redisClient(user string) string {
	return `cli() { REDISCLI_AUTH=` + redisPassword + ` redis-cli -e --raw --user ` + user + ` -h $HOST -p $PORT "$@"; }; ask() { cli <<<"$1"; }`
}
