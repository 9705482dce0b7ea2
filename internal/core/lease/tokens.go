package lease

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
	runs  map[Token]run // By token/tokensInRun. None is all zeros.
	count int
	// The run that was changed last is here, and what the map has of it is out of date.
	open   run
	openAt Token
}

type run [tokensInRun]ShardID

func newLiveTokens() liveTokens { return liveTokens{runs: map[Token]run{}} }

// shard returns zero unless the token is live.
func (l *liveTokens) shard(token Token) ShardID {
	if token/tokensInRun == l.openAt {
		return l.open[token%tokensInRun]
	}
	return l.runs[token/tokensInRun][token%tokensInRun]
}

// shards is shard for each of some tokens, of which neighbours tend to share a run.
func (l *liveTokens) shards(tokens []uint64) []ShardID {
	ids, current, at := make([]ShardID, len(tokens)), l.open, l.openAt
	for i, token := range tokens {
		if next := Token(token) / tokensInRun; next != at {
			if current, at = l.runs[next], next; at == l.openAt {
				current = l.open
			}
		}
		ids[i] = current[token%tokensInRun]
	}
	return ids
}

func (l *liveTokens) add(token Token, id ShardID) {
	l.count++
	l.set(token, id)
}

func (l *liveTokens) remove(token Token) {
	l.count--
	l.set(token, 0)
}

func (l *liveTokens) set(token Token, id ShardID) {
	if at := token / tokensInRun; at != l.openAt {
		if l.open == (run{}) {
			delete(l.runs, l.openAt)
		} else {
			l.runs[l.openAt] = l.open
		}
		l.open, l.openAt = l.runs[at], at
	}
	l.open[token%tokensInRun] = id
}
