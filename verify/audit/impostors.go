package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

const forbiddenShard = "forbidden" // Only impostors ask for it.

// trespass keeps making calls that would succeed but for the certificate, at every server and in every way.
// The impostors know the scribe's name, incarnation and token.
func trespass(ctx context.Context, s scribe) {
	asScribe := func() []proto.Message {
		other := claim{forbiddenShard, s.name, 0, s.lease.incarnation}
		return []proto.Message{other.accept(1<<40, forbiddenShard), other.acquire(0), s.entry(), s.lease.delete("v1", 0, nil),
			s.lease.renew(), s.lease.heartbeat(), s.lease.release(), s.lease.deregister(), &pb.RegisterRequest{Node: s.name, IfNoneSince: new(uint64(math.MaxUint64))},
			&pb.StandRequest{Node: s.name, Incarnation: other.incarnation}, &pb.BidRequest{Node: s.name, Incarnation: other.incarnation}}
	}
	asOperator := []proto.Message{&pb.DrainRequest{Node: s.name}, &pb.MoveRequest{Shard: offeredShards[0], Node: "bidder0"},
		&pb.RevokeRequest{Shard: ledger, Token: s.lease.token}, &pb.TransferRequest{}, &pb.ReshapeRequest{Voters: addresses(s.all()[:3]), DryRun: true}, &pb.CancelRequest{}}
	asReader := []proto.Message{&pb.GetLeaseRequest{Shard: ledger}, &pb.StatusRequest{}}

	foreign := s.authority() + "-foreign"
	run(*program, "certs", "init", "--dir", foreign)
	impostors := []struct {
		caller
		barred []proto.Message // Besides the scribe's calls.
	}{
		{newCaller(s.cluster, "operator", "scribe", byGRPC), nil},
		{newCaller(s.cluster, "reader", "scribe", byGRPC), asOperator},
		{newCaller(s.cluster, "node", "scribe2", byGRPC), asOperator},
		{s.presenting(issue(foreign, "node", s.name)), slices.Concat(asOperator, asReader)},
		{s.presenting(&tls.Config{}), slices.Concat(asOperator, asReader)},
	}
	var open sync.WaitGroup
	defer open.Wait()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		i := pick(impostors)
		request, way := pick(append(asScribe(), i.barred...)), pick([]way{byGRPC, byJSON, bySession})
		open.Go(func() { note(s.recorder, &s.trespasses, i.by(way).try(pick(s.running()), request)) })
	}
}

// presenting returns a caller that trusts the cluster, but shows it the certificate of another configuration.
func (c caller) presenting(other *tls.Config) caller {
	config := c.tls.Clone()
	config.Certificates, config.GetClientCertificate = other.Certificates, other.GetClientCertificate
	c.name, c.links = "outsider", newLinks(config)
	return c
}

// certificatesBind: no impostor is told anything of the state, or leaves a trace in it.
func certificatesBind(e *evidence, t *tally) {
	_, found := e.ledgerAtEnd()
	accepts := 0
	for _, c := range e.trespasses {
		barred := c.refused(pb.Reason_FORBIDDEN, pb.Reason_UNAUTHENTICATED)
		// A session refuses calls about the cluster, whoever makes them.
		ok := !c.final() || barred || c.session && claimOf(c.request).node == "" && c.refused(pb.Reason_INVALID)
		t.expect(ok && (!is[*pb.PutRequest](c) || found[keyOf(c)] == register{}), c)
		if barred && is[*pb.AcceptRequest](c) {
			accepts++
		}
	}
	t.expect(accepts > 0 && e.shards[forbiddenShard] == nil, accepts, "accepts were forbidden, and these granted:", e.shards[forbiddenShard])
	t.remark = fmt.Sprint(accepts, " accepts forbidden")
}
