package leases_test

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/leases"
	"tenure/internal/core/mono"
)

const (
	shard = "a"
	ttl   = 10 * time.Second
)

// A leader is the cluster, for one shard and one node. It ends a lease as early as it may.
type leader struct {
	live, last leases.Token
	revoked    leases.Token // It is extended no more.
	expires    mono.Instant
}

func (l *leader) tick(now mono.Instant) {
	if now >= l.expires {
		l.live = 0
	}
}

func (l *leader) grant(now mono.Instant) leases.Token {
	if l.live == 0 {
		l.last++
		l.live = l.last
	}
	if l.live == l.revoked {
		return 0
	}
	l.expires = now.Add(ttl)
	return l.live
}

// An adversary stands for the rest of the holder and the network. It keeps to the two facts that the Book
// relies on. Otherwise it does anything at any time, and delays, loses and repeats what it likes.
type adversary struct {
	*rand.Rand
	now    mono.Instant
	book   *leases.Book
	leader leader
	keeps  bool
	inPart bool
	search int // Odd while the shard is sought.
	// What may happen at any later time, any number of times. Only the latest few are drawn from.
	possible []func()
}

func (a *adversary) may(happen func()) { a.possible = append(a.possible, happen) }

func (a *adversary) step() {
	switch dice := a.IntN(20); {
	case dice < 3:
		a.now = a.now.Add(time.Duration(a.Int64N(int64(ttl / 3))))
		a.leader.tick(a.now)
	case dice == 3:
		a.book.Lapse(a.now)
	case dice == 4:
		a.toggleSearch()
	case dice == 5:
		a.acquire()
	case dice == 6:
		a.accept()
	case dice == 7:
		a.renew(a.someToken())
	case dice == 8:
		a.release(a.someToken())
	case dice == 9 && a.keeps:
		a.keepAll()
	case dice == 10 && a.IntN(10) == 0:
		a.leader.revoked = a.leader.live
	case dice == 11 && a.inPart:
		a.beatInPart()
	case dice == 12 && a.inPart && a.IntN(10) == 0: // A revocation is proposed, or is lost with its leader.
		a.leader.revoked = a.leader.live * leases.Token(a.IntN(2))
	case len(a.possible) > 0:
		recent := a.possible[max(0, len(a.possible)-12):]
		recent[a.IntN(len(recent))]()
	}
}

func (a *adversary) someToken() leases.Token {
	return a.leader.last - min(a.leader.last, leases.Token(a.IntN(2)))
}

func (a *adversary) toggleSearch() {
	a.search++
	if a.search%2 == 1 {
		a.book.Seek(shard)
	} else {
		a.book.StopSeeking(shard)
	}
}

// answer lets a grant arrive, if the call was made during a search that is still on.
func (a *adversary) answer(search int, token leases.Token, from mono.Instant) {
	a.may(func() {
		g := leases.Grant{Lease: leases.Lease{Shard: shard, Token: token}, From: from}
		if token != 0 && search == a.search && search%2 == 1 && a.book.Judge(a.now, g) == leases.Usable {
			a.book.Take(a.now, g)
		}
	})
}

func (a *adversary) acquire() {
	search := a.search
	sent := a.now
	a.may(func() { a.answer(search, a.leader.grant(a.now), sent) })
}

// accept makes a call whose first copy to arrive may win the shard, and whose others only say so again.
func (a *adversary) accept() {
	call := &pb.Call{Request: &pb.Call_Accept{Accept: &pb.AcceptRequest{}}}
	search := a.search
	firstSent := a.now
	var won leases.Token
	a.may(func() {
		sent := a.now
		a.may(func() {
			if won == 0 && a.leader.live == 0 {
				won = a.leader.grant(a.now)
			}
			if won != 0 && won == a.leader.live {
				a.answer(search, won, leases.CountedFrom(call, firstSent, sent))
			}
		})
	})
}

func (a *adversary) renew(token leases.Token) {
	beat := &pb.HeartbeatRequest{Tokens: []uint64{uint64(token)}}
	sent := a.now
	a.may(func() {
		response := &pb.HeartbeatResponse{Stale: beat.Tokens}
		if token != 0 && token == a.leader.live && a.leader.grant(a.now) != 0 {
			response.Stale = nil
		}
		a.may(func() { a.book.Renewed(a.now, sent, beat, response) })
	})
}

func (a *adversary) keepAll() {
	sent := a.now
	a.may(func() {
		kept := a.leader.live == 0 || a.leader.grant(a.now) != 0
		a.may(func() {
			a.book.Renewed(a.now, sent, &pb.HeartbeatRequest{KeepAll: true}, &pb.HeartbeatResponse{Kept: kept})
		})
	})
}

// beatInPart keeps all leases, or names one. Its answer withholds the token that is revoked.
func (a *adversary) beatInPart() {
	beat := &pb.HeartbeatRequest{InPart: true, KeepAll: a.IntN(4) > 0}
	if !beat.KeepAll {
		beat.Tokens = []uint64{uint64(a.leader.live)}
	}
	sent := a.now
	a.may(func() {
		response := &pb.HeartbeatResponse{Kept: beat.KeepAll}
		switch live := uint64(a.leader.live); {
		case !beat.KeepAll && beat.Tokens[0] != live:
			response.Stale = beat.Tokens
		case live != 0 && a.leader.grant(a.now) == 0:
			response.Withheld = []uint64{live}
		}
		a.may(func() { a.book.Renewed(a.now, sent, beat, response) })
	})
}

func (a *adversary) release(token leases.Token) {
	l := leases.Lease{Shard: shard, Token: token}
	request := a.book.Surrender(a.now, l)
	a.may(func() {
		if leases.Token(request.Token) == a.leader.live {
			a.leader.live = 0
		}
		a.may(func() { a.book.ReleaseEnded(l, true) })
	})
	a.may(func() { a.book.ReleaseEnded(l, false) }) // One copy is refused, and another may still arrive.
}

func TestWhateverTheRestDoesTheNodeActsOnlyOnALiveToken(t *testing.T) {
	seen := map[leases.Change]int{}
	for seed := range uint64(10_000) {
		var events []leases.Event
		terms := leases.Terms{TTL: ttl, Margin: time.Duration(seed%3) * time.Second, RenewInterval: time.Second}
		a := &adversary{Rand: rand.New(rand.NewPCG(seed, 0)), book: leases.New(terms, &events), keeps: seed >= 2000, inPart: seed >= 4000}
		var acting leases.Event
		for range 1000 {
			a.step()
			for _, e := range events {
				seen[e.Change]++
				if e.Change == leases.Kept {
					if !acting.Shared {
						t.Fatalf("seed %d: %+v came after %+v", seed, e, acting)
					}
					e.Token = acting.Token
				}
				if acting.Deadline > e.At && e.Token != acting.Token {
					t.Fatalf("seed %d: %+v came while the node was acting on %+v", seed, e, acting)
				}
				acting = e // After Lapsed it goes on acting, for as long as its margin lasts.
				if e.Change == leases.Released || e.Change == leases.Lost {
					acting = leases.Event{}
				}
			}
			events = events[:0]
			if a.now < acting.Deadline && leases.Token(acting.Token) != a.leader.live {
				t.Fatalf("seed %d: at %d the node acts on %+v, and the leader has %+v", seed, a.now, acting, a.leader)
			}
		}
	}
	for _, c := range []leases.Change{leases.Granted, leases.Renewed, leases.Lapsed, leases.Resumed, leases.Released, leases.Lost, leases.Kept} {
		if seen[c] < 100 {
			t.Errorf("only %d leases were %v", seen[c], c)
		}
	}
}

func TestAHeartbeatKeepsNothingUnlessTheServerSaysSo(t *testing.T) {
	var events []leases.Event
	book := leases.New(leases.Terms{TTL: time.Second}, &events)
	book.Seek("s")
	book.Take(0, leases.Grant{Lease: leases.Lease{Shard: "s", Token: 1}})
	half := mono.Instant(500 * time.Millisecond)
	book.Renewed(half, half, &pb.HeartbeatRequest{KeepAll: true}, nil)
	if _, held := book.Held(2*half, "s"); held {
		t.Error("a server that knows nothing of keep_all has kept the lease")
	}
}

// The token is withheld before the node knows of it. By the time that it does, the lease may have expired, and be in no answer.
func TestNoHeartbeatCountsForAGrantThatWasWithheldOnItsWay(t *testing.T) {
	second := func(n int) mono.Instant { return mono.Instant(time.Duration(n) * time.Second) }
	for _, arrives := range []int{5, 9, 13} {
		var events []leases.Event
		book := leases.New(leases.Terms{TTL: ttl}, &events)
		book.Seek(shard)
		for now := 1; now <= 13; now++ {
			response := &pb.HeartbeatResponse{Kept: true}
			if now <= 10 {
				response.Withheld = []uint64{1}
			}
			book.Renewed(second(now), second(now), &pb.HeartbeatRequest{KeepAll: true, InPart: true}, response)
			g := leases.Grant{Lease: leases.Lease{Shard: shard, Token: 1}}
			if now == arrives && book.Judge(second(now), g) == leases.Usable {
				book.Take(second(now), g)
			}
			if _, held := book.Held(second(now), shard); held != (arrives <= now && now < 10) {
				t.Errorf("with a grant that arrives at %d s, held is %t at %d s", arrives, held, now)
			}
		}
	}
}
