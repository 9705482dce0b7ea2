package candidacy

// A holder that releases a shard by plan first gives one last word, which is one of three:
//
//   - a position, which its successor must reach;
//   - down, or no position at all, for which nothing is sent: the shard goes on as if the node had died;
//   - unread, which makes the shard wait for this node. That is the word if no other is given, or if a restart voids a position.

// A lastWord is what has been said of a token that is about to be released.
type lastWord struct {
	token   uint64
	settled bool     // It is not "unread", which a position that comes late may still replace.
	waiting *Reading // A position that is not sent until the cluster has heard of the replica's restart.
}

// TellLast gives the position at which the holder of a token has stopped, or says that it could not be read. It reports whether
// that counts, which it does not after an earlier word that was no failure to read.
func (c *Candidate) TellLast(shard string, token uint64, r Reading) (counts bool) {
	if said := c.lastWords[shard]; said.token == token && said.settled {
		return false
	}
	c.lastWords[shard] = lastWord{token: token, settled: !r.Unread()}
	switch {
	case r.None || r.Down:
	case r.Unread() || c.restarts[shard].refused:
		c.gatherLast(shard, token, Reading{Failed: true})
	case c.restarting(shard):
		c.lastWords[shard] = lastWord{token: token, settled: true, waiting: &r}
		c.toTell[shard] = token
	default:
		c.gatherLast(shard, token, r)
	}
	return true
}

// HandsOver is called as a token is released by plan.
func (c *Candidate) HandsOver(shard string, token uint64) {
	if c.positions && c.lastWords[shard].token != token {
		c.TellLast(shard, token, Reading{Failed: true})
	}
}

// Released is called once nothing more can be said of the shard's token.
func (c *Candidate) Released(shard string) {
	if c.lastWords[shard].waiting == nil {
		delete(c.lastWords, shard)
	}
}

func (c *Candidate) gatherLast(shard string, token uint64, r Reading) {
	last := bid{canvassedAt: token, last: true, decline: r.Failed}
	if !last.decline {
		last.reading = r
		last.reading.Following = false
	}
	c.bids.add(shard, last)
	c.toTell[shard] = token
	c.spoil(shard) // Its answer must not take the place of this one.
}

// takeBackLast puts "unread" in the place of a last word that has yet to be sent.
func (c *Candidate) takeBackLast(shard string) {
	if token, unsent := c.toTell[shard]; unsent {
		c.lastWords[shard] = lastWord{token: token, settled: true}
		c.gatherLast(shard, token, Reading{Failed: true})
	}
}

// sendWaitingLast follows the answer to the report of a restart.
func (c *Candidate) sendWaitingLast(shard string) {
	if said := c.lastWords[shard]; said.waiting != nil {
		delete(c.lastWords, shard)
		c.TellLast(shard, said.token, *said.waiting)
	}
}

// Telling reports whether the cluster has yet to hear of a last word.
func (c *Candidate) Telling() bool { return len(c.toTell) > 0 || c.telling }
