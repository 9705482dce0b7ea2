package lease

import "tenure/internal/core/index"

// tokensInRun is as many ids as let a run fit in a cache line.
const tokensInRun = 13

// A tokenSet may be nil.
type tokenSet map[Token]bool

func (s tokenSet) with(token Token) tokenSet {
	if s == nil {
		s = tokenSet{}
	}
	s[token] = true
	return s
}

// liveTokens finds the shard that each live token is of. An accept's tokens are consecutive, and they tend to expire
// together too, so they are kept in runs: one cache miss then serves several.
type liveTokens struct {
	places *index.Hashes // Of the runs, none of which is empty.
	runs   index.Column[run]
	made   runID
	free   []runID
	count  int
	open   *run // The one that was changed last. It may have been emptied.

	prefetched int32 // Never read.
}

type run struct {
	number Token // That of each of its tokens, divided by tokensInRun.
	live   int32
	ids    [tokensInRun]ShardID
}

// A runID is a place in the column. The run at zero stays empty.
type runID = ShardID

func newLiveTokens() liveTokens {
	l := liveTokens{places: index.NewHashes()}
	l.open = l.runs.At(0)
	return l
}

// hashOfRun multiplies twice by 2^64 over the golden ratio. After one round, numbers that are evenly spaced would still lie in clusters.
func hashOfRun(number Token) uint32 {
	for range 2 {
		number *= 0x9e3779b97f4a7c15
		number ^= number >> 32
	}
	return uint32(number)
}

func (l *liveTokens) placeOf(number Token) runID {
	return l.places.Find(hashOfRun(number), func(place runID) bool { return l.runs.Find(place).number == number })
}

func (l *liveTokens) runOf(token Token) *run {
	if token/tokensInRun == l.open.number && l.open.live > 0 {
		return l.open
	}
	return l.runs.Find(l.placeOf(token / tokensInRun))
}

// shard returns zero unless the token is live.
func (l *liveTokens) shard(token Token) ShardID { return l.runOf(token).ids[token%tokensInRun] }

// shards is shard for each of some tokens, of which neighbours tend to share a run.
func (l *liveTokens) shards(tokens []uint64, into []ShardID) []ShardID {
	places := into[:0]
	for i, token := range tokens {
		if i == 0 || token/tokensInRun != tokens[i-1]/tokensInRun {
			places = append(places, runID(hashOfRun(Token(token)/tokensInRun)))
		}
	}
	l.places.Guess(places)
	for _, place := range places {
		l.prefetched += l.runs.Find(place).live
	}
	ids, current := into[:0], l.open
	for i, token := range tokens {
		if i == 0 || token/tokensInRun != tokens[i-1]/tokensInRun {
			current = l.runOf(Token(token))
		}
		ids = append(ids, current.ids[token%tokensInRun])
	}
	return ids
}

// prefetchNext fetches the slots for the runs of so many tokens, from one on.
func (l *liveTokens) prefetchNext(from Token, count int, room []ShardID) {
	hashes := room[:0]
	for number := from / tokensInRun; number <= (from+Token(count))/tokensInRun && len(hashes) < cap(hashes); number++ {
		hashes = append(hashes, runID(hashOfRun(number)))
	}
	l.places.Guess(hashes)
}

// add returns the shard that had the token, which should be none.
func (l *liveTokens) add(token Token, id ShardID) (was ShardID) {
	if l.open = l.runOf(token); l.open.live == 0 {
		place := l.freeRun()
		l.open = l.runs.At(place)
		l.open.number = token / tokensInRun
		l.places.Add(hashOfRun(l.open.number), place)
	}
	l.count++
	l.open.live++
	was, l.open.ids[token%tokensInRun] = l.open.ids[token%tokensInRun], id
	return was
}

// remove returns the shard that had the token. If there is none, it does nothing.
func (l *liveTokens) remove(token Token) (was ShardID) {
	r := l.runOf(token)
	if was = r.ids[token%tokensInRun]; was == 0 {
		return 0
	}
	l.open, r.ids[token%tokensInRun] = r, 0
	l.count--
	if r.live--; r.live == 0 {
		place := l.placeOf(r.number)
		l.places.Remove(hashOfRun(r.number), place)
		l.free = append(l.free, place)
	}
	return was
}

func (l *liveTokens) freeRun() runID {
	if last := len(l.free) - 1; last >= 0 {
		place := l.free[last]
		l.free = l.free[:last]
		return place
	}
	l.made++
	return l.made
}
