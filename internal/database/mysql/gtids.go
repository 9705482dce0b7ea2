package mysql

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
)

// A gtid names a transaction. In strict mode the numbers of a domain only rise.
type gtid struct {
	domain, writer string
	number         uint64
}

func (g gtid) String() string { return fmt.Sprintf("%s-%s-%d", g.domain, g.writer, g.number) }

var gtidText = regexp.MustCompile(`(\d+)-(\d+)-(\d+)`)

// parse finds those in a list or an event, as the server prints it.
func parse(text string) (list []gtid) {
	for _, parts := range gtidText.FindAllStringSubmatch(text, -1) {
		number, _ := strconv.ParseUint(parts[3], 10, 64) // The server's numbers have 64 bits.
		list = append(list, gtid{parts[1], parts[2], number})
	}
	return list
}

// lastOf returns the last transaction of a domain, or zero.
func lastOf(list []gtid, domain string) (last gtid) {
	for _, g := range list {
		if g.domain == domain && g.number > last.number {
			last = g
		}
	}
	return last
}

// gtids has the last transaction of each domain of the shard's history, of which asides are no part.
type gtids map[string]gtid

func (g gtids) with(list ...gtid) gtids {
	union := gtids{}
	maps.Copy(union, g)
	for _, next := range list {
		if !union.has(next) {
			union[next.domain] = next
		}
	}
	return union
}

func (g gtids) has(one gtid) bool {
	return one.domain == asideDomain || one.number <= g[one.domain].number
}

func (g gtids) covers(other gtids) bool { return g.with(other.list()...).sum() == g.sum() }

func (g gtids) list() (list []gtid) {
	for _, domain := range slices.Sorted(maps.Keys(g)) {
		list = append(list, g[domain])
	}
	return list
}

// sum is the offset: one for each transaction.
func (g gtids) sum() (sum uint64) {
	for _, last := range g {
		sum += last.number
	}
	return sum
}

// busiest returns the last transaction of the applications' domain that has the most.
func (g gtids) busiest() gtid {
	most := gtid{domain: "0"}
	for _, last := range g.list() {
		if last.domain != tokenDomain && last.number > most.number {
			most = last
		}
	}
	return most
}

func join(list []gtid) (text string) {
	for i, g := range list {
		if i > 0 {
			text += ","
		}
		text += g.String()
	}
	return text
}
