package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A Sighting is what answered at an address that an operator named.
type Sighting struct {
	Address string
	Found   *pb.Description // Nil if nothing answered.
	Trouble string
}

// Plan judges an operator's request. With no refusal, it returns the answer as things stand and, unless
// there is nothing to do, the step that begins the change.
func (s State) Plan(r *pb.ReshapeRequest, sightings []Sighting, live func(id uint64) bool) (*pb.ReshapeResponse, *wire.Step, *pb.Refusal) {
	to, refusal := s.resolve(sightings)
	if refusal != nil {
		// Voters that were worked out from an earlier configuration may have been removed or switched off since, which is no fault of the caller's.
		return nil, nil, cmp.Or(s.refuseStale(r), refusal)
	}
	from, change := asVoters(Outgoing(s.Config())), s.Change()
	// The voters wanted were looked for just now. One that died a moment ago still passes for live, and one that was found may take no part.
	found := func(id uint64) bool {
		return slices.ContainsFunc(sightings, func(seen Sighting) bool { return seen.Found.GetServer().GetId() == id })
	}
	up := func(id uint64) bool { return (found(id) || !contains(to, id)) && (live(id) || !contains(from, id)) }
	answer := &pb.ReshapeResponse{
		Change: &pb.Change{From: from, To: to},
		Before: tolerance(up, from), During: tolerance(up, from, to), After: tolerance(up, to),
		Warnings: warnings(to, up),
	}
	last := s.LastChange()
	switch {
	case change != nil && !change.Repair && sameAddresses(change.To, to),
		change == nil && last.GetPhase() == pb.Change_DONE && r.IfConfig+1 == last.Id && sameIDs(last.To, to):
		answer.Change = last // This is a retry of the request that began it.
		return answer, nil, nil
	case change != nil && !change.Repair:
		return nil, nil, refuseBeside(change)
	case change != nil && change.Phase != pb.Change_CATCHING_UP:
		return nil, nil, pb.Refuse(pb.Reason_OVERLOADED, "the repair of a server is about to end").After(retrySoon)
	case s.refuseStale(r) != nil:
		return nil, nil, s.refuseStale(r)
	case change == nil && sameIDs(from, to):
		answer.Change.Phase = pb.Change_DONE
		return answer, nil, nil
	case Margin(found, to) < 0:
		return nil, nil, pb.Refuse(pb.Reason_INVALID, "only %d of the %d voters wanted are up, which is no majority", count(to, found), len(to))
	case r.DryRun:
		return answer, nil, nil
	}
	step := s.Step(wire.Step_BEGIN)
	step.To = to
	return answer, step, nil
}

const retrySoon = 100 * time.Millisecond

func refuseBeside(c *pb.Change) *pb.Refusal {
	return pb.Refuse(pb.Reason_CHANGE_IN_FLIGHT, "change %d, to %s, is in phase %v; wait for it or cancel it", c.Id, names(c.To), c.Phase)
}

func (s State) refuseStale(r *pb.ReshapeRequest) *pb.Refusal {
	if r.IfConfig == 0 || r.IfConfig == s.Config().Number {
		return nil
	}
	return pb.Refuse(pb.Reason_CONFLICT, "the configuration is number %d, not %d; look at the cluster's status again", s.Config().Number, r.IfConfig)
}

func (s State) resolve(sightings []Sighting) ([]*pb.Server, *pb.Refusal) {
	var to []*pb.Server
	for _, seen := range sightings {
		server, refusal := s.identify(seen)
		if refusal != nil {
			return nil, refusal
		}
		for _, other := range to {
			switch {
			case other.Id == server.Id:
				return nil, pb.Refuse(pb.Reason_INVALID, "server %s is named twice, the second time as %s", server.Name, seen.Address)
			case other.Name == server.Name || other.Address == server.Address:
				return nil, pb.Refuse(pb.Reason_INVALID, "%s at %s and %s at %s share a name or an address; give each server its own", other.Name, other.Address, server.Name, server.Address)
			}
		}
		if refusal := s.refuseSpelling(server, to); refusal != nil {
			return nil, refusal
		}
		to = append(to, server)
	}
	return asVoters(to), nil
}

// refuseSpelling keeps out a newcomer whose name differs only in case from another server's. An operator could remove the wrong one.
func (s State) refuseSpelling(server *pb.Server, wanted []*pb.Server) *pb.Refusal {
	members := s.Config().Servers
	if slices.ContainsFunc(members, called(server.Name)) {
		return nil
	}
	for _, other := range slices.Concat(members, wanted) {
		if strings.EqualFold(other.Name, server.Name) {
			return pb.Refuse(pb.Reason_INVALID, "the name of %s at %s differs only in case from that of %s at %s; restart it with another --name", server.Name, server.Address, other.Name, other.Address)
		}
	}
	return nil
}

// identify says which server an address stands for. A member need not answer; a newcomer must.
func (s State) identify(seen Sighting) (*pb.Server, *pb.Refusal) {
	config, found := s.Config(), seen.Found
	if found == nil {
		// Backwards, so that a server under repair is known by its new id.
		for _, member := range slices.Backward(config.Servers) {
			if member.Address == seen.Address {
				return member, nil
			}
		}
		return nil, pb.Refuse(pb.Reason_INVALID, "no server answers at %s (%s); start one there on an empty directory", seen.Address, seen.Trouble)
	}
	id := found.GetServer().GetId()
	switch {
	case config.Server(id) != nil:
		return config.Server(id), nil
	case !validID(id) || pb.ValidName("server", found.Server.Name) != nil:
		return nil, pb.Refuse(pb.Reason_INVALID, "what answers at %s has no valid id and name", seen.Address)
	case KeepsAnothersData(found, config.ClusterId):
		return nil, pb.Refuse(pb.Reason_INVALID, "%s has set aside data of another cluster, which may need it back; "+
			"`tenure cluster status --servers %[1]s` says more", seen.Address)
	case found.Stage == pb.Description_SPARE && s.EverVoted(id):
		return nil, pb.Refuse(pb.Reason_INVALID, "%s has the id of a server that was removed, as when two machines are made from one image; "+
			"restart it on an empty directory", seen.Address)
	case found.Stage == pb.Description_SPARE && !found.Build.Knows(wire.ServedAt(s.Version())):
		return nil, pb.Refuse(pb.Reason_UNSUPPORTED, "%s %s", seen.Address, Misfit(found.Build, s.Version()))
	case found.Stage == pb.Description_SPARE:
		return found.Server.ReachedAt(seen.Address), nil
	case found.Configuration.GetClusterId() != config.ClusterId:
		return nil, pb.Refuse(pb.Reason_INVALID, "%s belongs to another cluster, %s", seen.Address, found.Configuration.GetClusterId())
	case found.Stage == pb.Description_RETIRED || s.EverVoted(id):
		return nil, pb.Refuse(pb.Reason_INVALID, "%s was removed from this cluster; restart it on an empty directory to add it again", seen.Address)
	}
	return nil, pb.Refuse(pb.Reason_OVERLOADED, "%s is still leaving a cancelled change", seen.Address).After(retrySoon)
}

// KeepsAnothersData reports whether a server has set aside data of another cluster than the given one. That cluster may need it
// back, which `tenure vouch` can do only for as long as the server stays a spare. So neither a reshape nor a repair takes it.
func KeepsAnothersData(d *pb.Description, cluster string) bool {
	return slices.ContainsFunc(d.Asides, func(a *pb.Aside) bool { return a.ClusterId != "" && a.ClusterId != cluster })
}

func warnings(to []*pb.Server, up func(id uint64) bool) (warnings []string) {
	if len(to)%2 == 0 {
		warnings = append(warnings, fmt.Sprintf("%d voters survive no more failures than %d do", len(to), len(to)-1))
	}
	if down := filter(to, func(s *pb.Server) bool { return !up(s.Id) }); len(down) > 0 {
		warnings = append(warnings, "these voters stay although they are down: "+names(down))
	}
	return warnings
}

func names(servers []*pb.Server) (list string) {
	for i, s := range servers {
		if i > 0 {
			list += ", "
		}
		list += s.Name
	}
	return list
}

func sameIDs(a, b []*pb.Server) bool { return len(a) == len(b) && len(without(a, b)) == 0 }

func sameAddresses(a, b []*pb.Server) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(s *pb.Server) bool {
		return !slices.ContainsFunc(b, func(other *pb.Server) bool { return other.Address == s.Address })
	})
}

// ValidFounding refuses a first configuration that is not 3 to 7 distinct voters.
func ValidFounding(c *pb.Configuration) *pb.Refusal {
	settled := func(s *pb.Server) bool {
		return s.GetRole() == pb.Voter && !s.Joining && !s.Leaving && s.RaftAddress != ""
	}
	if !c.First() || c.Number == 0 || c.Joint || c.ClusterId == "" || !validVoters(c.Servers) || len(filter(c.Servers, settled)) != len(c.Servers) {
		return pb.Refuse(pb.Reason_INVALID, "a cluster starts as configuration 1 or a restored one, with an id and %d to %d distinct voters", pb.MinVoters, pb.MaxVoters)
	}
	return nil
}

// RefuseFounder refuses a spare that has set data aside. Its cluster may be waiting for that data, and a
// new one in its place would issue the same tokens again.
func RefuseFounder(d *pb.Description) *pb.Refusal {
	if d.Stage != pb.Description_SPARE || len(d.Asides) == 0 {
		return nil
	}
	return pb.Refuse(pb.Reason_INVALID, "server %s has set aside the data of an earlier cluster, which a new one would start without; "+
		"`tenure cluster status` says how to bring that cluster back", d.Server.GetName())
}

// RefuseHTTPAddress refuses a newcomer or a founder that could not be reached there.
func RefuseHTTPAddress(s *pb.Server, cause error) *pb.Refusal {
	return pb.Refuse(pb.Reason_INVALID, "%s does not answer at %s, where it would send callers that use JSON (%v); open that port, or correct its --http-advertise",
		s.Name, s.HttpAddress, cause)
}
