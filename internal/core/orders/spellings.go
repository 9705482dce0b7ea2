package orders

import (
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
)

// People read names that differ only in case as one. If Tenure took them for two, a drained host could return undrained, and
// the drain of a zone would miss some of its nodes. So the leader refuses a second spelling. The log does not, since stored data may have both.

// spellings counts the nodes that use each spelling of a name or a zone.
type spellings map[word][]spelling

// A word is a node's name or a zone, whatever its case.
type word struct {
	folded string
	zone   bool
}

type spelling struct {
	text  string
	nodes int
}

// fold goes through capitals so that letters with two small forms, such as the Greek sigma, come out alike.
func fold(text string) string { return strings.ToLower(strings.ToUpper(text)) }

// CountSpellings is called with +1 when a node's name and zone come into use, and with -1 when that use ends.
func (t *Table) CountSpellings(name, zone string, by int) { t.spelt.count(name, zone, by) }

func (all spellings) count(name, zone string, by int) {
	all.countOne(word{fold(name), false}, name, by)
	all.countOne(word{fold(zone), true}, zone, by)
}

func (all spellings) countOne(w word, text string, by int) {
	known := all[w]
	switch i := slices.IndexFunc(known, func(s spelling) bool { return s.text == text }); {
	case i < 0:
		all[w] = append(known, spelling{text, by})
	case known[i].nodes+by > 0:
		known[i].nodes += by
	case len(known) > 1:
		all[w] = slices.Delete(known, i, i+1)
	default:
		delete(all, w)
	}
}

// otherSpelling returns the spelling that is in use, or is on its way to the log, if the text is not one. Otherwise it returns nothing.
func (o *Pending) otherSpelling(text string, zone bool) string {
	w := word{fold(text), zone}
	known := slices.Concat(o.table.spelt[w], o.arriving[w])
	if len(known) == 0 || slices.ContainsFunc(known, func(s spelling) bool { return s.text == text }) {
		return ""
	}
	return least(known)
}

// least picks the same spelling on every server, in whatever order it has learnt of them.
func least(known []spelling) string {
	return slices.MinFunc(known, func(a, b spelling) int { return strings.Compare(a.text, b.text) }).text
}

// NoSuchNode is the refusal of an order for a name that the table lacks.
// Only a caller that may see every shard is told of another spelling, which may be of another team's node.
func (t *Table) NoSuchNode(name string, within pb.Prefixes) *pb.Refusal {
	if known := t.spelt[word{fold(name), false}]; len(known) > 0 && within.All() {
		return pb.Refuse(pb.Reason_NOT_FOUND, "there is no node %s, but there is %s, which differs only in case", name, least(known))
	}
	return pb.Refuse(pb.Reason_NOT_FOUND, "there is no node %s; `tenure node list` has their names", name)
}

// RefuseSpelling refuses a registration whose name or zone differs only in case from a known one.
func (o *Pending) RefuseSpelling(r *pb.RegisterRequest) *pb.Refusal {
	if other := o.otherSpelling(r.Node, false); other != "" {
		return pb.Refuse(pb.Reason_INVALID, "the name %s differs only in case from that of node %s; use that spelling, "+
			"or another name, or else run `tenure node forget %[2]s` once that node has stopped", r.Node, other)
	}
	if other := o.otherSpelling(r.Zone, true); other != "" {
		return pb.Refuse(pb.Reason_INVALID, "the zone %q differs only in case from the zone %q, which has nodes; use that spelling", r.Zone, other)
	}
	return nil
}
