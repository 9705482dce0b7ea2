package lease

import "tenure/internal/core/index"

// tokensInRun is as many ids as fit in a cache line.
const tokensInRun = 16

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
	places map[Token]runID // By token/tokensInRun. No run there is all zeros.
	runs   index.Column[run]
	made   runID
	free   []runID
	count  int
	// The run that was changed last, or nil.
	open   *run
	openAt Token
}

type run [tokensInRun]ShardID

// A runID is a place in the column. The run at zero stays empty.
type runID = ShardID

func newLiveTokens() liveTokens {
	l := liveTokens{places: map[Token]runID{}}
	l.runs.At(0)
	return l
}

func (l *liveTokens) runOf(token Token) *run {
	if token/tokensInRun == l.openAt && l.open != nil {
		return l.open
	}
	return l.runs.Find(l.places[token/tokensInRun])
}

// shard returns zero unless the token is live.
func (l *liveTokens) shard(token Token) ShardID { return l.runOf(token)[token%tokensInRun] }

// shards is shard for each of some tokens, of which neighbours tend to share a run.
func (l *liveTokens) shards(tokens []uint64) []ShardID {
	ids := make([]ShardID, len(tokens))
	for i, token := range tokens {
		if i > 0 && token/tokensInRun == tokens[i-1]/tokensInRun {
			ids[i] = ids[i-1]
		} else {
			ids[i] = l.places[Token(token)/tokensInRun]
		}
	}
	for i, token := range tokens {
		ids[i] = l.runs.Find(ids[i])[token%tokensInRun]
	}
	return ids
}

func (l *liveTokens) add(token Token, id ShardID) {
	l.count++
	l.edit(token)[token%tokensInRun] = id
}

func (l *liveTokens) remove(token Token) {
	l.count--
	r := l.edit(token)
	if r[token%tokensInRun] = 0; *r == (run{}) {
		l.free = append(l.free, l.places[l.openAt])
		delete(l.places, l.openAt)
		l.open = nil
	}
}

// edit opens the token's run, and makes one if there is none.
func (l *liveTokens) edit(token Token) *run {
	if at := token / tokensInRun; at != l.openAt || l.open == nil {
		place := l.places[at]
		if place == 0 {
			place = l.freeRun()
			l.places[at] = place
		}
		l.open, l.openAt = l.runs.At(place), at
	}
	return l.open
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
