package cli

import (
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAnUpgradeNamesThePrefixesWithBareNumbersAndTheStep(t *testing.T) {
	warning := func(s *pb.StatusResponse) string {
		var said strings.Builder
		(&program{stderr: &said}).warnOfBareNumbers(s)
		return said.String()
	}
	said := warning(&pb.StatusResponse{Leases: 2, Risks: &pb.Risks{BarePrefixes: []string{"orders/", "100%s"}}})
	for _, want := range []string{"orders/ 100%s", "an epoch", "--ordered", "node rebuilt"} {
		if !strings.Contains(said, want) {
			t.Errorf("it lacks %q: %s", want, said)
		}
	}
	if said := warning(&pb.StatusResponse{Leases: 2, Risks: &pb.Risks{}}); said != "" {
		t.Errorf("with no bare numbers it says: %s", said)
	}
	if warning(&pb.StatusResponse{Leases: 2}) == "" {
		t.Error("a leader that has not counted passes for one that has found none")
	}
}

func TestAListOfZonesInOneWordIsRefusedUnlessItIsAZone(t *testing.T) {
	known := []*pb.Fleet_Zone{{Name: "a"}, {Name: "b"}, {Name: "east,1"}}
	for zone, refused := range map[string]bool{"a,b": true, "a, b": true, "a": false, "new": false, "east,1": false, "": false} {
		if err := (&leasePolicy{NeverZone: []string{"a", zone}}).refuseLists(known); (err != nil) != refused {
			t.Errorf("%q: %v", zone, err)
		}
	}
}
