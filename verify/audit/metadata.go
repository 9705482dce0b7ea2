package main

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// A register is one key. It is absent if it has no value; the revision is then that of the delete.
type register struct {
	value    string
	revision uint64
}

// untold is the revision of a write whose answer was lost, until a read shows it.
const untold = math.MaxUint64

func (r register) step(c call) (bool, register) {
	if is[*pb.GetMetaRequest](c) {
		got, _ := c.reply.(*pb.GetMetaResponse)
		if got == nil {
			return r.value == "", r
		}
		return r.value == string(got.Value) && (r.revision == got.Revision || r.revision == untold), register{r.value, got.Revision}
	}
	next, condition := register{revision: untold}, (*uint64)(nil)
	switch request := c.request.(type) {
	case *pb.PutRequest:
		next.value, condition = string(request.Value), request.IfRevision
	case *pb.DeleteRequest:
		condition = request.IfRevision
	}
	matches := condition == nil || r.value == "" && *condition == 0 || r.value != "" && *condition == r.revision
	switch {
	case c.refused(pb.Reason_CONFLICT):
		return !matches, r
	case c.reply != nil:
		next.revision = revisionOf(c)
		return matches && (r.revision < next.revision || r.revision == untold), next
	case matches: // A write with no answer may always be put last, where nobody sees it.
		return true, next
	}
	return true, r
}

func revisionOf(c call) uint64 { return c.reply.(interface{ GetRevision() uint64 }).GetRevision() }

func keyOf(c call) string { return c.request.(interface{ GetKey() string }).GetKey() }

func isRead(c call) bool {
	return is[*pb.GetMetaRequest](c) && (c.reply != nil || c.refused(pb.Reason_NOT_FOUND))
}

// metadataLinearizable has Porcupine find an order for each key's reads, writes, deletes and compare-and-sets.
// Refused writes are left out, so a read of one's value has no explanation.
func metadataLinearizable(e *evidence, t *tally) {
	model := porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) { return state.(register).step(input.(call)) },
	}
	calls := append(where(e.calls, isRead), where(e.writes, func(w call) bool {
		return !inLedger(w) && (w.reply != nil || w.unknown() || w.refused(pb.Reason_CONFLICT))
	})...)
	calls = slices.DeleteFunc(calls, onVisit) // Those keys also go when their shards are retired. See retiringErases.
	for key, calls := range groupBy(calls, func(c call) string { return claimOf(c.request).shard + " " + keyOf(c) }) {
		result := porcupine.CheckOperationsTimeout(model, each(calls, func(c call) porcupine.Operation {
			if c.unknown() {
				c.end = never
			}
			return porcupine.Operation{Input: c, Call: int64(c.start), Return: int64(c.end)}
		}), time.Minute)
		t.expect(result == porcupine.Ok, key, result)
		t.cases += len(calls) - 1
	}
	t.remark = fmt.Sprint(len(where(calls, func(c call) bool { return c.refused(pb.Reason_CONFLICT) })), " conflicts")
}

// writesFenced: a write's revision lies between those at which its token was granted and ended.
func writesFenced(e *evidence, t *tally) {
	for w, reply := range replies[*pb.WriteResponse](e.writes) {
		g := e.grants[claimOf(w.request).token]
		t.expect(g.from < reply.Revision && (reply.Revision < g.to || g.to == 0), w, g, g.from, g.to)
	}
}

// repeatsActOnce: all the copies of a write or a registration are told the same outcome.
func repeatsActOnce(e *evidence, t *tally) {
	for _, told := range copies(where(e.calls, func(c call) bool { return outcome(c) && (isWrite(c) || is[*pb.RegisterRequest](c)) })) {
		for _, c := range told[1:] {
			t.expect(proto.Equal(c.reply, told[0].reply) && c.refusal.GetReason() == told[0].refusal.GetReason(), told[0], c)
		}
	}
}

func inLedger(c call) bool { return slices.Contains(ledgers, claimOf(c.request).shard) }

// ledgerAtEnd returns the writes to the ledgers, and their keys as they were read after the last crash.
func (e *evidence) ledgerAtEnd() ([]call, map[string]register) {
	found := map[string]register{}
	for _, page := range replies[*pb.ListMetaResponse](e.calls) {
		for _, item := range page.Items {
			found[item.Key] = register{string(item.Value), item.Revision}
		}
	}
	return where(e.writes, inLedger), found
}

func acknowledgedSurvives(e *evidence, t *tally) {
	writes, found := e.ledgerAtEnd()
	for w, reply := range replies[*pb.WriteResponse](writes) {
		t.expect(found[keyOf(w)] == register{string(w.request.(*pb.PutRequest).Value), reply.Revision}, w, found[keyOf(w)])
	}
}

func refusedHasNoEffect(e *evidence, t *tally) {
	writes, found := e.ledgerAtEnd()
	reasons := map[pb.Reason]int{}
	for _, w := range where(writes, func(w call) bool { return w.reply == nil && !w.unknown() }) {
		t.expect(found[keyOf(w)] == register{}, w, found[keyOf(w)])
		if w.server != "" {
			reasons[w.refusal.Reason]++
		}
	}
	t.expect(reasons[pb.Reason_OVERLOADED] > 0, "the flood overloaded nobody")
	t.remark = fmt.Sprint(reasons)
}
