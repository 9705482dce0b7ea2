package mysql

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// gtids has the last transaction of each domain, as DOMAIN-SERVER-NUMBER. In strict mode the numbers only rise.
type gtids map[string]string

// gtids covers what the server has applied and what it has written. MariaDB's own gtid_current_pos depends on the server_id.
func (v *visit) gtids() gtids {
	lists := v.row("SELECT @@gtid_binlog_pos AS written, @@gtid_slave_pos AS applied")
	return gtids{}.with(lists["written"]).with(lists["applied"])
}

// with adds a list, as the server prints it.
func (g gtids) with(list string) gtids {
	g = maps.Clone(g)
	for gtid := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		if domain, _, _ := strings.Cut(gtid, "-"); number(gtid) > number(g[domain]) {
			g[domain] = gtid
		}
	}
	return g
}

func number(gtid string) uint64 {
	n, _ := strconv.ParseUint(gtid[strings.LastIndex(gtid, "-")+1:], 10, 64) // It is zero for a domain with no transaction.
	return n
}

// sum is the offset: one for each transaction.
func (g gtids) sum() (sum uint64) {
	for _, gtid := range g {
		sum += number(gtid)
	}
	return sum
}

func (g gtids) String() string { return strings.Join(slices.Sorted(maps.Values(g)), ",") }
