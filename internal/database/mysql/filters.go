package mysql

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tenure/internal/database"
)

// Under a replication filter or sql_slave_skip_counter, a standby counts GTIDs whose rows it lacks, and nothing in its data shows that
// afterwards. So the driver starts no applier under one, and records a fork if somebody else has.

var errSkipped = errors.New("it has replicated under a filter or sql_slave_skip_counter, so it may lack rows that its GTIDs count")

// filterOf names such a setting in a row of SHOW SLAVE STATUS.
func filterOf(status map[string]string) string {
	for _, column := range slices.Sorted(maps.Keys(status)) {
		switch value := status[column]; {
		case strings.HasPrefix(column, "Replicate_") && value != "":
			return strings.ToLower(column)
		case column == "Skip_Counter" && value != "0":
			return "sql_slave_skip_counter"
		}
	}
	return ""
}

// startApplier steers by a statement that does so, unless the applier would skip writes.
//
// The applier keeps the format that it begins with, and logs rows as rows and the driver's statements as statements. A reader in that format
// would log what its routines do to temporary tables, which passes for a fork.
func (v *visit) startApplier(statement string) {
	if filter := filterOf(v.row("SHOW SLAVE STATUS")); filter != "" {
		v.err = fmt.Errorf("%w: %w", database.ErrUnsuitable, unwanted(filter))
	}
	v.do("SET GLOBAL binlog_format = 'MIXED'")
	v.steer(statement)
	v.do("SET GLOBAL binlog_format = 'ROW'")
}

// skipped records its verdict in the binary log. A setting may have come and gone if somebody else has steered since the last look.
func (v *visit) skipped(h history, steered bool) error {
	status := h.standby
	if steered {
		status = v.row("SHOW SLAVE STATUS")
	}
	runs, filters := status["Slave_SQL_Running"] == "Yes", filterOf(status) != ""
	if !(filters && (runs || steered) || runs && steered && v.hasSetAFilter()) {
		return nil
	}
	if h.accusation() == nil {
		v.accuse(h, skipper)
	}
	return errSkipped
}

// hasSetAFilter reports whether a statement has done so since the server started, whatever the value is now.
func (v *visit) hasSetAFilter() bool {
	return v.row(`SELECT 1 FROM information_schema.system_variables WHERE global_value_origin = 'SQL'
		AND variable_name RLIKE '^(REPLICATE_|SQL_SLAVE_SKIP_COUNTER)'`) != nil
}
