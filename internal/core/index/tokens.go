package index

// tokensInRun is as many ids as let a run fit in a cache line.
const tokensInRun = 13

// Tokens finds the shard that each live token is of. An accept's tokens are consecutive, and they tend to expire
// together too, so they are kept in runs: one cache miss then serves several.
type Tokens struct {
	places *Hashes // Of the runs, none of which is empty.
	runs   Column[run]
	made   runID
	free   []runID
	count  int
	open   *run // The one that was changed last. It may have been emptied.

	prefetched int32 // Never read.
}

type run struct {
	number uint64 // That of each of its tokens, divided by tokensInRun.
	live   int32
	ids    [tokensInRun]ShardID
}

// A runID is a place in the column. The run at zero stays empty.
type runID = ShardID

// NewTokens has none.
func NewTokens() Tokens {
	ts := Tokens{places: NewHashes()}
	ts.open = ts.runs.At(0)
	return ts
}

// hashOfRun multiplies twice by 2^64 over the golden ratio. After one round, numbers that are evenly spaced would still lie in clusters.
func hashOfRun(number uint64) uint32 {
	for range 2 {
		number *= 0x9e3779b97f4a7c15
		number ^= number >> 32
	}
	return uint32(number)
}

func (ts *Tokens) placeOf(number uint64) runID {
	return ts.places.Find(hashOfRun(number), func(place runID) bool { return ts.runs.Find(place).number == number })
}

func (ts *Tokens) runOf(token uint64) *run {
	if token/tokensInRun == ts.open.number && ts.open.live > 0 {
		return ts.open
	}
	return ts.runs.Find(ts.placeOf(token / tokensInRun))
}

// Shard returns zero unless the token is live.
func (ts *Tokens) Shard(token uint64) ShardID { return ts.runOf(token).ids[token%tokensInRun] }

// Shards is Shard for each of some tokens, of which neighbours tend to share a run.
func (ts *Tokens) Shards(tokens []uint64, into []ShardID) []ShardID {
	places := into[:0]
	for i, token := range tokens {
		if i == 0 || token/tokensInRun != tokens[i-1]/tokensInRun {
			places = append(places, runID(hashOfRun(token/tokensInRun)))
		}
	}
	ts.places.Guess(places)
	for _, place := range places {
		ts.prefetched += ts.runs.Find(place).live
	}
	ids, current := into[:0], ts.open
	for i, token := range tokens {
		if i == 0 || token/tokensInRun != tokens[i-1]/tokensInRun {
			current = ts.runOf(token)
		}
		ids = append(ids, current.ids[token%tokensInRun])
	}
	return ids
}

// PrefetchNext fetches the slots for the runs of so many tokens, from one on.
func (ts *Tokens) PrefetchNext(from uint64, count int) {
	var room [Batch / tokensInRun]runID
	hashes := room[:0]
	for number := from / tokensInRun; number <= (from+uint64(count))/tokensInRun && len(hashes) < cap(hashes); number++ {
		hashes = append(hashes, runID(hashOfRun(number)))
	}
	ts.places.Guess(hashes)
}

// Add returns the shard that had the token, which should be none.
func (ts *Tokens) Add(token uint64, id ShardID) (was ShardID) {
	if ts.open = ts.runOf(token); ts.open.live == 0 {
		place := ts.freeRun()
		ts.open = ts.runs.At(place)
		ts.open.number = token / tokensInRun
		ts.places.Add(hashOfRun(ts.open.number), place)
	}
	ts.count++
	ts.open.live++
	was, ts.open.ids[token%tokensInRun] = ts.open.ids[token%tokensInRun], id
	return was
}

// Remove returns the shard that had the token. If there is none, it does nothing.
func (ts *Tokens) Remove(token uint64) (was ShardID) {
	r := ts.runOf(token)
	if was = r.ids[token%tokensInRun]; was == 0 {
		return 0
	}
	ts.open, r.ids[token%tokensInRun] = r, 0
	ts.count--
	if r.live--; r.live == 0 {
		place := ts.placeOf(r.number)
		ts.places.Remove(hashOfRun(r.number), place)
		ts.free = append(ts.free, place)
	}
	return was
}

// Len is the number of live tokens.
func (ts *Tokens) Len() int { return ts.count }

func (ts *Tokens) freeRun() runID {
	if last := len(ts.free) - 1; last >= 0 {
		place := ts.free[last]
		ts.free = ts.free[:last]
		return place
	}
	ts.made++
	return ts.made
}
