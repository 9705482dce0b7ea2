package replication

import (
	"path/filepath"
	"testing"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/plan"
	"tenure/verify/lab/workload"
)

// A trio is the three replicas of one shard. Node 0 has led it since the second 10, under the token 5 and a lease until the second 100.
type trio struct {
	*Table
	first Reign
}

func at(seconds float64) history.Time { return history.Time(seconds * float64(time.Second)) }

func newTrio(t *testing.T, positions workload.Positions) trio {
	w := &workload.Workload{Nodes: 3, Shards: 1, Replicas: 3, StateMB: 0.001, ValueBytes: []workload.Size{{Bytes: 100, Weight: 1}}, Positions: positions}
	table, err := Open(plan.New(w), filepath.Join(t.TempDir(), "replicas"))
	if err != nil {
		t.Fatal(err)
	}
	r := trio{Table: table}
	r.befall(1, history.Started, 0, 1, 2)
	r.first = r.promote(0, 5, 10).Reign
	return r
}

func (r trio) befall(when float64, now history.Condition, nodes ...int32) {
	r.Change(history.NodeChange{At: at(when), Nodes: nodes, Now: now})
}

func (r trio) promote(node int32, token uint64, when float64) Promotion {
	p, _ := r.Promote(node, 0, token, at(when), at(100))
	return p
}

// expect requires an epoch, and an offset within a range.
func (r trio) expect(t *testing.T, node int32, when float64, epoch uint64, least, most uint32) {
	t.Helper()
	if p, e := r.Read(node, 0, at(when)); e != epoch || p.Offset < least || p.Offset > most {
		t.Errorf("at %g s node %d is at (%d, %d), and not at (%d, %d to %d)", when, node, e, p.Offset, epoch, least, most)
	}
}

func TestEachStandbyLagsByItsOwnChangingAmountAndNeverGoesBack(t *testing.T) {
	r := newTrio(t, workload.Epochs)
	r.expect(t, 0, 10, 5, 1, 1)
	var before [3]uint32
	lags, leads := map[uint32]bool{}, map[bool]bool{}
	for now := at(11); now < at(60); now += 7 * time.Millisecond {
		var offsets [3]uint32
		for node := range int32(3) {
			p, _ := r.Read(node, 0, now)
			if offsets[node] = p.Offset; p.Offset < before[node] || offsets[0]-p.Offset > 200 {
				t.Fatalf("at %v the offsets went from %v to %v", now, before, offsets)
			}
		}
		before, lags[offsets[0]-offsets[1]], leads[offsets[1] > offsets[2]] = offsets, true, true
	}
	if len(lags) < 150 || len(leads) < 2 {
		t.Errorf("a standby had only %d lags, or was always the further: %v", len(lags), leads)
	}
}

func TestACrashedHolderReturnsWithAForkAndThenFollows(t *testing.T) {
	r := newTrio(t, workload.Epochs)
	r.befall(20, history.Stopping, 0)
	p := r.promote(1, 6, 25)
	if p.Confirmed != (Position{r.first, 10001}) || p.Had.Reign != r.first || p.Had.Offset >= 10001 {
		t.Errorf("the heir did not lack the tail: %+v", p)
	}
	r.expect(t, 2, 25.2, 6, 9802, 10202)
	r.befall(30, history.Started, 0)
	r.expect(t, 0, 30.9, 5, 10001, 10001)
	r.expect(t, 0, 31, 6, 15602, 16002)
	if _, promoted := r.Promote(0, 0, 5, at(32), at(100)); promoted {
		t.Error("an old token was stored")
	}
}

func TestARestartedHolderWritesNoMoreUnderItsOldLease(t *testing.T) {
	r := newTrio(t, workload.Epochs)
	r.Hold(r.first, Kept)
	r.befall(20, history.Stopping, 0)
	r.befall(21, history.Started, 0)
	r.Keep(0, at(100))
	r.expect(t, 0, 50, 5, 10001, 10001)
}

func TestWritesEndWithTheLeaseAndAPlannedStopLosesNone(t *testing.T) {
	r := newTrio(t, workload.Quorum)
	r.Hold(r.first, at(20))
	r.Release(r.first)
	r.befall(15, history.Paused, 2)
	r.befall(20, history.Stopping, 0)
	r.befall(21, history.Resumed, 2)
	r.expect(t, 0, 30, 5, 10001, 10001)
	r.expect(t, 1, 20.2, 5, 10001, 10001)
	r.expect(t, 2, 30, 5, 4801, 5001)
}

func TestAQuorumConfirmsOnlyWhatAStandbyHas(t *testing.T) {
	for name, c := range map[string]struct {
		now     history.Condition
		nodes   []int32
		holders uint32
	}{
		"a holder that is cut off": {history.Cut, []int32{0}, 20001},
		"a frozen holder":          {history.Paused, []int32{0}, 10001},
		"dead standbys":            {history.Stopping, []int32{1, 2}, 20001},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTrio(t, workload.Quorum)
			r.befall(20, c.now, c.nodes...)
			r.expect(t, 0, 30, 5, c.holders, c.holders)
			one, _ := r.Read(1, 0, at(30))
			other, _ := r.Read(2, 0, at(30))
			if got := r.promote(1, 6, 30).Confirmed.Offset; got != max(one.Offset, other.Offset) || got < 9801 || got > 10001 {
				t.Errorf("%d was confirmed, with the standbys at %d and %d", got, one.Offset, other.Offset)
			}
		})
	}
	r := newTrio(t, workload.Quorum)
	r.befall(20, history.Stopping, 1, 2)
	r.promote(0, 6, 30)
	if got := r.promote(0, 7, 40).Confirmed; got != (Position{}) {
		t.Errorf("a holder that was alone confirmed %+v", got)
	}
}
