package failovers

import (
	"sort"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/succession"
)

// Lines are what is logged and followed. Every grant that ends a failover is counted in exactly one. They are in order of token,
// which is the same on every server.

// A loss of up to so many shards has a line for each. A larger one has one for all, which is made at its first grant.
// So a lost zone of 8,000 nodes still fits the ring.
const fewShards = 8

// A Line is a grant, and stands for so many shards of its loss.
type Line struct {
	Shard  string
	Token  uint64
	shards uint32
	grant
}

// A Choice is why a line's grant went as it did. Only the leader that made it knows.
type Choice struct {
	Why        string
	token      uint64
	count      int
	candidates [5]Candidate
}

// A Candidate is one replica's part in a Choice.
type Candidate struct {
	Node, Note string
	succession.Reading
}

// Add leaves out a candidate for which there is no room.
func (c *Choice) Add(candidate Candidate) {
	if c.count < len(c.candidates) {
		c.candidates[c.count] = candidate
		c.count++
	}
}

// addLine takes a grant that no line has counted yet.
func (j *journal) addLine(l *loss, line Line) {
	line.shards = 1
	if l.shards > fewShards {
		line.shards = l.shards - l.counted
	}
	if l.counted == 0 {
		l.firstLine = j.lines.count
	}
	l.counted += line.shards
	j.lines.push(line)
}

// Unexplained yields each line of a failure once, with the Choice that the caller is to fill in.
func (h *History) Unexplained(yield func(*Line, *Choice) bool) {
	lines := &h.journals[failed].lines
	for h.explained = max(h.explained, lines.oldest()); h.explained < lines.count; {
		line, choice := lines.at(h.explained), h.choices.at(h.explained)
		*choice = Choice{token: line.Token}
		if h.explained++; !yield(line, choice) {
			return
		}
	}
}

// SkipUnexplained is for a new leader, which knows nothing of earlier choices.
func (h *History) SkipUnexplained() { h.explained = h.journals[failed].lines.count }

// After returns the lines of failures or handovers that follow a token, the oldest first.
func (h *History) After(token uint64, handovers bool, limit int, nameOf func(node int32) string) (all []*pb.Failover) {
	j := &h.journals[failed]
	if handovers {
		j = &h.journals[planned]
	}
	for number := j.lineAfter(token); number < j.lines.count && len(all) < limit; number++ {
		line := j.lines.at(number)
		if l := h.loss(line.loss); l != nil {
			f := h.describeGrant(l, line.Shard, &line.grant, nameOf)
			f.Shards = line.shards
			f.LedAgain = min(line.shards, l.ledAgain)
			h.explain(f, j, number)
			all = append(all, f)
		}
	}
	return all
}

func (j *journal) lineAfter(token uint64) int {
	oldest := j.lines.oldest()
	if oldest == j.lines.count || j.lines.at(j.lines.count-1).Token <= token {
		return j.lines.count
	}
	return oldest + sort.Search(j.lines.count-oldest, func(i int) bool { return j.lines.at(oldest+i).Token > token })
}

// lineOf returns the number of the line that names one of a loss's shards, or -1.
func (j *journal) lineOf(l *loss, shard string) int {
	for number, left := max(l.firstLine, j.lines.oldest()), l.counted; number < j.lines.count && left > 0; number++ {
		if line := j.lines.at(number); line.loss == l.ref {
			if line.Shard == shard {
				return number
			}
			left -= line.shards
		}
	}
	return -1
}

// explain adds a line's token, and its Choice if that is known.
func (h *History) explain(f *pb.Failover, j *journal, number int) {
	f.Token = j.lines.at(number).Token
	if j != &h.journals[failed] || number >= h.explained {
		return
	}
	choice := h.choices.at(number)
	if choice.token != f.Token {
		return
	}
	f.Why = choice.Why
	for _, c := range choice.candidates[:choice.count] {
		described := &pb.Failover_Candidate{Node: c.Node, Note: c.Note}
		if c.Kind != succession.None {
			described.Position = new(c.Offset)
		}
		if c.Kind == succession.Paired {
			described.Epoch = new(c.Epoch)
		}
		f.Candidates = append(f.Candidates, described)
	}
}
