package cli

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAListOfZonesInOneWordIsRefusedUnlessItIsAZone(t *testing.T) {
	known := []*pb.Fleet_Zone{{Name: "a"}, {Name: "b"}, {Name: "east,1"}}
	for zone, refused := range map[string]bool{"a,b": true, "a, b": true, "a": false, "new": false, "east,1": false, "": false} {
		if err := (&leasePolicy{NeverZone: []string{"a", zone}}).refuseLists(known); (err != nil) != refused {
			t.Errorf("%q: %v", zone, err)
		}
	}
}
