package membership

import (
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

func spareIn(id uint64, zone string) Sighting {
	found := &pb.Description{Server: server(id), Stage: pb.Description_SPARE, Build: wire.Build()}
	found.Server.Zone = zone
	return Sighting{Address: found.Server.Address, Found: found}
}

// afterADeath has voters in the zones a, b and c, of which the last is dead.
func afterADeath(spares ...Sighting) (State, Watch) {
	s, request := Founded(&pb.Configuration{ClusterId: "ours", Number: 1, Version: wire.Version, Servers: servers(1, 2, 3)}), &pb.SetSparesRequest{}
	for i, voter := range s.Config().Servers {
		voter.Zone = "abc"[i : i+1]
	}
	for _, seen := range spares {
		request.Spares = append(request.Spares, seen.Address)
	}
	s, _ = s.WithSpares(request)
	return s, Watch{
		Unheard: func(id uint64) time.Duration { return map[uint64]time.Duration{3: pb.DefaultDeadAfter}[id] },
		Idle:    func(uint64) time.Duration { return 0 },
		Spares:  spares,
	}
}

func TestASpareComesFromTheSameZoneOrElseTheEmptiest(t *testing.T) {
	spares := []Sighting{spareIn(4, "a"), spareIn(5, "d"), spareIn(6, "c")}
	for i, want := range spares {
		s, w := afterADeath(spares[:i+1]...)
		if step := s.Heal(w); step.GetSpare() != want.Address || !sameIDs(step.To, servers(1, 2, want.Found.Server.Id)) {
			t.Errorf("of %d spares: %v", i+1, step)
		}
	}
}

func TestAnUnfitSpareIsNotUsed(t *testing.T) {
	for why, spoil := range map[string]func(*Sighting){
		"no server answers":          func(s *Sighting) { s.Found = nil },
		"belongs to another cluster": func(s *Sighting) { s.Found.Stage = pb.Description_MEMBER },
		"data of another cluster":    func(s *Sighting) { s.Found.Asides = []*pb.Aside{{ClusterId: "theirs"}} },
		"restored backup":            func(s *Sighting) { s.Found.Backup = "digest" },
		"is the member":              func(s *Sighting) { s.Found.Server = server(1) },
		"name or the address":        func(s *Sighting) { s.Found.Server.Name = server(3).Name },
		"knows version 1,":           func(s *Sighting) { s.Found.Build = &pb.Build{Oldest: 1, Newest: 1} },
		"--advertise":                func(s *Sighting) { s.Trouble = "correct its --advertise" },
	} {
		s, w := afterADeath(spareIn(4, "c"))
		spoil(&w.Spares[0])
		if _, got := s.AsSpare(w.Spares[0]); !strings.Contains(got, why) || s.Heal(w) != nil {
			t.Errorf("%s: it is unfit because %q, and the step is %v", why, got, s.Heal(w))
		}
	}
}

func TestARequestThatIsAheadInTheLogVoidsAHealing(t *testing.T) {
	s, w := afterADeath(spareIn(4, "c"))
	off, _ := s.WithSpares(&pb.SetSparesRequest{Off: true})
	if _, ok := off.Apply(s.Heal(w)); ok {
		t.Error("a spare was brought in after healing was turned off")
	}
}

// A second voter is emptied meanwhile, and started with a copy of the dead one's --advertise.
func TestAStandInWithTheDeadVotersAddressDoesNotHideIt(t *testing.T) {
	s, w := afterADeath(spareIn(4, "c"))
	s.Config().Servers = append(s.Config().Servers, servers(5, 6)...)
	standIn := server(2)
	standIn.Id, standIn.Address = 7, server(3).Address
	healths := map[uint64]Health{2: {Spare: standIn}, 3: {KeepingUpSince: mono.Never}}
	health := func(id uint64) Health { return healths[id] }
	s, _ = s.Apply(s.Heal(w))
	repair, _ := s.Next(0, 1, health)
	s, _ = s.Apply(repair)

	healths[4] = Health{Silence: abandonTime}
	if step := s.RethinkHealing(0, w, health); !sameIDs(step.GetTo(), servers(1, 3, 5, 6, 7)) {
		t.Errorf("once the spare is silent, the step is %v", step)
	}
}
