package mysql

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"tenure/client"
)

// A variable that is watched must have its default, unless it is allowed: then it is the driver's own, is checked by name, or bears only on
// speed and space.
const watched = `^(REPLICATE_|SLAVE_|RELAY_LOG_|GTID_|BINLOG_|SQL_SLAVE_SKIP_COUNTER|INNODB_FORCE_RECOVERY|WSREP_ON)`

var allowed = regexp.MustCompile(`^(BINLOG_(FORMAT|.*(SIZE|LIMIT|THRESHOLD|CHECKSUM)|ANNOTATE.*|COMMIT_WAIT.*|EXPIRE.*|ROW_.*|GTID_INDEX.*|OPTIMIZE.*|LEGACY.*)|` +
	`GTID_(BINLOG_.*|CURRENT_POS|SLAVE_POS|DOMAIN_ID|STRICT_MODE|CLEANUP_BATCH_SIZE|POS_AUTO_ENGINES)|REPLICATE_ANNOTATE_ROW_EVENTS|` +
	`RELAY_LOG_(BASENAME|INDEX|INFO_FILE|PURGE|RECOVERY|SPACE_LIMIT)|SLAVE_(.*PARALLEL.*|.*TIMEOUT|TRANSACTION_RETR.*|MAX_.*|LOAD_TMPDIR|` +
	`COMPRESSED_PROTOCOL|SQL_VERIFY_CHECKSUM|CONNECTIONS_NEEDED_FOR_PURGE|DDL_EXEC_MODE))$`)

// flaw returns what to change in a server's settings, if anything.
func (v *visit) flaw(h history, quorum client.Quorum) error {
	set := v.row(`SELECT @@log_bin AND @@log_slave_updates AND @@gtid_strict_mode AS logs, @@init_slave AS note,
		@@sync_binlog = 1 AND @@sync_relay_log = 1 AS syncs, @@innodb_flush_log_at_trx_commit AS flush, @@relay_log_recovery = 1 AS drops`)
	var change string
	switch {
	case set["note"] == startedWritable:
		change = "set `read_only` in its configuration and restart it, or it takes writes whenever it starts"
	case set["logs"] != "1":
		change = "set `log_bin`, `log_slave_updates` and `gtid_strict_mode`, or its replicas cannot be compared"
	case !v.logs():
		change = "make room for its binary log and restart it, since it has turned logging off"
	case !v.mayGrant():
		change = "grant the URL's user all privileges `WITH GRANT OPTION`, since it creates the standbys' accounts"
	case quorum.Copies == 0:
	case set["note"] == startedReceiving:
		change = "set `skip_slave_start` in its configuration and restart it, or a crash loses what it has confirmed"
	case set["drops"] == "1":
		change = "remove `relay_log_recovery` and restart it, or a crash loses what it has confirmed"
	case set["syncs"] != "1":
		change = "set `sync_binlog = 1` and `sync_relay_log = 1`, or a loss of power loses confirmed writes"
	case set["flush"] != "3" && (set["flush"] != "1" || v.status("Rpl_status") != "AUTH_MASTER"):
		change = "set `innodb_flush_log_at_trx_commit = 3`, or a crash can roll confirmed writes back"
	}
	if change != "" {
		return errors.New(change)
	}
	if name := v.unknownSetting(h); name != "" {
		return unwanted(name)
	}
	return nil
}

func unwanted(setting string) error {
	return fmt.Errorf("remove the setting `%s`, since every replica must log and apply all of the shard's writes, and no others, at once", setting)
}

func (v *visit) unknownSetting(h history) string {
	for variable := range v.rows(`SELECT variable_name AS name FROM information_schema.system_variables WHERE variable_name RLIKE ?
		AND global_value <> coalesce(default_value, '') AND NOT (global_value = 'OFF' AND default_value = '')`, watched) {
		if !allowed.MatchString(variable["name"]) {
			return strings.ToLower(variable["name"])
		}
	}
	for source := range v.rows("SHOW ALL SLAVES STATUS") {
		for column, setting := range map[string]string{"Connection_name": "CHANGE MASTER '" + source["Connection_name"] + "'", "SQL_Delay": "master_delay",
			"Replicate_Ignore_Server_Ids": "ignore_server_ids", "Replicate_Do_Domain_Ids": "do_domain_ids", "Replicate_Ignore_Domain_Ids": "ignore_domain_ids"} {
			if source[column] != "" && source[column] != "0" {
				return setting
			}
		}
	}
	if h.leads() || v.is("@@rpl_semi_sync_master_enabled") { // The statement would wait for its commits, and these cannot change while it runs.
		return ""
	}
	log := v.row("SHOW MASTER STATUS")
	for _, filter := range []string{"Binlog_Do_DB", "Binlog_Ignore_DB"} {
		if log[filter] != "" {
			return strings.ToLower(filter)
		}
	}
	return ""
}

// logs reports whether the binary log is open, without waiting for it. MariaDB closes it for good if it cannot begin a new file, and then
// does not even look for the one that it is asked about.
func (v *visit) logs() bool {
	v.row("SHOW BINLOG EVENTS IN 'no such file'")
	return v.forgive(errUnreadableLog)
}
