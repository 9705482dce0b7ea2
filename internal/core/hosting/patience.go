package hosting

// A Patience finds a Retention's Limit: how much log a server keeps for others that are behind.
//
// No fixed size would do for one that is fetching a snapshot. If the log outran that snapshot it would outrun the next too,
// for ever. So all that is written during a download is kept, and a server is given up only for the ground that it loses at other
// times. Its sizes are in whatever the log is measured in.
type Patience struct {
	owed  int64 // What downloads have added to the log, and has yet to be caught up with.
	begun bool  // A server that has restarted takes all of its log to be owed.
}

// A Backlog is how things stand when the log is about to be cut.
type Backlog struct {
	// Downloading says that a server is fetching a snapshot, and getting on with it.
	Downloading bool
	// Size is the log's, and Keep the Retention's.
	Size, Keep int64
	// Slack is how much ground a server may lose.
	Slack int64
	// Room is how much more the disk can take. It may be negative.
	Room int64
}

// Limit never lets the log have more than it leaves of the disk's room.
func (p *Patience) Limit(b Backlog) int64 {
	if beyond := max(b.Size-b.Keep, 0); b.Downloading || beyond < p.owed || !p.begun {
		p.owed, p.begun = beyond, true
	}
	return min(p.owed+b.Slack, b.Size/2+b.Room/2)
}
