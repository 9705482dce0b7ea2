package sim

import (
	"fmt"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// In a keyed run, gateways use the keyspace beside all else that goes on. The spec checks their answers.

var gatewayKeys = []string{"a", "a\x00", "a\xff", "b", "\xff\xff"}

const (
	gatewayLeases = 3 // So few ids that each is granted again and again.
	longestKeyTTL = 2
)

// A gateway sends each write until it is answered, to any server, and sometimes again long afterwards.
type gateway struct {
	*run
	session, next uint64
	open          []uint64
	sent          []*pb.Call
	watched       int64 // The next revision whose events it lacks.
	silentUntil   time.Duration
}

func (r *run) startGateways() {
	for range pick(r, 1, 2, 3) {
		d := &gateway{run: r, watched: 2}
		r.repeat(pick(r, 10*ms, 40*ms, 150*ms), d.work)
	}
}

// requireLapses requires that leases end once nobody keeps them alive, even if that takes an election or two.
func (r *run) requireLapses() {
	r.require("a lease that nobody keeps alive ends", 5*longestKeyTTL*time.Second, func() bool { return r.Spec().KeyspaceLeases() == 0 })
}

func (d *gateway) work() {
	if d.over || d.Now() < d.silentUntil {
		return
	}
	switch dice := d.Rand.IntN(100); {
	case d.session == 0:
		d.ask(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION}, func(r *pb.KeyspaceResponse) { d.session = max(d.session, r.Session) })
	case dice < 2: // For about as long as a lease lasts, so that keep-alives meet lapses.
		d.silentUntil = d.Now() + d.between(900*ms, longestKeyTTL*1100*ms)
	case dice < 10:
		d.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_GRANT, Lease: d.lease(), Ttl: pick[int64](d.run, 1, 1, longestKeyTTL)})
	case dice < 12:
		d.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_REVOKE, Lease: d.lease()})
	case dice < 35:
		d.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_PUT, Effort: pb.KeyspaceRequest_MEDIUM, Txn: wire.Encode(d.txn(d.anyOp))})
	case dice < 45:
		d.write(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_PUT, Txn: wire.Encode(&etcd.TxnRequest{Success: []*etcd.RequestOp{d.putOp()}})})
	case dice < 52 && len(d.sent) > 0:
		d.server().Relay(recent(d.run, d.sent), func(*pb.Answer) {})
	case dice < 70:
		d.ask(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_KEEP_ALIVE, Lease: d.lease()}, nil)
	case dice < 80:
		d.ask(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, Effort: pb.KeyspaceRequest_MEDIUM, Txn: wire.Encode(d.txn(d.rangeOp))}, nil)
	case dice < 88:
		op := pick(d.run, pb.KeyspaceRequest_TIME_TO_LIVE, pb.KeyspaceRequest_LEASE_KEYS, pb.KeyspaceRequest_LEASES)
		d.ask(&pb.KeyspaceRequest{Op: op, Lease: d.lease()}, nil)
	default:
		from := pick(d.run, d.watched, d.watched, 2)
		d.ask(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_EVENTS, FromRevision: from}, func(r *pb.KeyspaceResponse) { d.watched = from + int64(len(r.Events)) })
	}
}

func (d *gateway) ask(r *pb.KeyspaceRequest, then func(*pb.KeyspaceResponse)) {
	d.server().Relay(pb.CallOf(r), func(a *pb.Answer) {
		if a.GetKeyspace() != nil && then != nil {
			then(a.GetKeyspace())
		}
	})
}

func (d *gateway) write(r *pb.KeyspaceRequest) {
	const mostOpen = 8
	if len(d.open) == mostOpen {
		d.open = d.open[1:] // Its caller has given up.
	}
	d.open = append(d.open, d.next)
	r.Session, r.Sequence, r.SettledBelow = d.session, d.next, d.open[0]
	d.next++
	d.sent = append(d.sent, pb.CallOf(r))
	d.insist(pb.CallOf(r))
}

func (d *gateway) insist(call *pb.Call) {
	id := call.GetKeyspace().Sequence
	if d.over || !slices.Contains(d.open, id) {
		return
	}
	d.After(d.between(20*ms, time.Second), func() { d.insist(call) })
	d.server().Relay(call, func(a *pb.Answer) {
		if a.GetKeyspace() != nil {
			d.open = slices.DeleteFunc(d.open, func(open uint64) bool { return open == id })
		}
	})
}

func (d *gateway) lease() int64 { return 1 + d.Rand.Int64N(gatewayLeases) }
func (d *gateway) key() []byte  { return []byte(pick(d.run, gatewayKeys...)) }
func (d *gateway) end() []byte  { return pick(d.run, nil, nil, []byte{0}, d.key()) }

func (d *gateway) txn(op func() *etcd.RequestOp) *etcd.TxnRequest {
	r := &etcd.TxnRequest{}
	for range d.Rand.IntN(2) {
		r.Compare = append(r.Compare, d.comparison())
		r.Failure = append(r.Failure, op())
	}
	for range 1 + d.Rand.IntN(3) {
		r.Success = append(r.Success, op())
	}
	return r
}

func (d *gateway) comparison() *etcd.Compare {
	c := pick(d.run,
		&etcd.Compare{Target: etcd.Compare_VERSION, TargetUnion: &etcd.Compare_Version{Version: d.Rand.Int64N(3)}},
		&etcd.Compare{Target: etcd.Compare_CREATE},
		&etcd.Compare{Target: etcd.Compare_MOD, TargetUnion: &etcd.Compare_ModRevision{ModRevision: d.watched - 1}},
		&etcd.Compare{Target: etcd.Compare_VALUE, TargetUnion: &etcd.Compare_Value{Value: fmt.Append(nil, d.next-1)}},
		&etcd.Compare{Target: etcd.Compare_LEASE, TargetUnion: &etcd.Compare_Lease{Lease: d.lease()}})
	c.Key, c.Result = d.key(), etcd.Compare_CompareResult(d.Rand.IntN(len(etcd.Compare_CompareResult_name)))
	return c
}

func (d *gateway) anyOp() *etcd.RequestOp {
	switch dice := d.Rand.IntN(10); {
	case dice < 5:
		return d.putOp()
	case dice < 7:
		return d.rangeOp()
	case dice < 9:
		return &etcd.RequestOp{Request: &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcd.DeleteRangeRequest{Key: d.key(), RangeEnd: d.end()}}}
	}
	return &etcd.RequestOp{Request: &etcd.RequestOp_RequestTxn{RequestTxn: d.txn(d.putOp)}}
}

func (d *gateway) putOp() *etcd.RequestOp {
	put := &etcd.PutRequest{Key: d.key(), Value: fmt.Append(nil, d.next), Lease: pick(d.run, 0, d.lease())}
	return &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: put}}
}

func (d *gateway) rangeOp() *etcd.RequestOp {
	r := &etcd.RangeRequest{Key: d.key(), RangeEnd: d.end(), Limit: d.Rand.Int64N(3), SortTarget: pick(d.run, etcd.RangeRequest_KEY, etcd.RangeRequest_CREATE)}
	return &etcd.RequestOp{Request: &etcd.RequestOp_RequestRange{RequestRange: r}}
}
