package requests

import (
	pb "tenure/api/tenure/v1"
)

// Callers' shares add up to more than a class holds, above all at a leader, which has what each sends through every server.
// So the second half of a class is counted by certificate, and none may have more of it than is still free.

type claimant struct {
	role, name string
	class      pb.Class
}

// A crowd has the weight of the open calls that came when their class was half full.
type crowd map[claimant]int

func (c *Call) claimant() claimant {
	return claimant{c.Certificate.Role, c.Certificate.Name, c.Kind.Class}
}

// enter reports whether a call may join so many of its class, which holds up to the bound.
func (all crowd) enter(c *Call, open, bound int) bool {
	if c.Certificate == nil || 2*open < bound {
		return true
	}
	if all[c.claimant()] >= bound-open {
		return false
	}
	all[c.claimant()] += c.Kind.Weight
	c.inCrowd = true
	return true
}

func (all crowd) leave(c *Call) {
	if !c.inCrowd {
		return
	}
	who := c.claimant()
	all[who] -= c.Kind.Weight
	if all[who] == 0 {
		delete(all, who)
	}
}
