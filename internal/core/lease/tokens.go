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
	runs  map[Token][tokensInRun]ShardID // By token/tokensInRun. None is all zeros.
	count int
}

func newLiveTokens() liveTokens { return liveTokens{runs: map[Token][tokensInRun]ShardID{}} }

// shard returns zero unless the token is live.
func (l *liveTokens) shard(token Token) ShardID { return l.runs[token/tokensInRun][token%tokensInRun] }

func (l *liveTokens) add(token Token, id ShardID) {
	l.count++
	l.set(token, id)
}

func (l *liveTokens) remove(token Token) {
	l.count--
	l.set(token, 0)
}

func (l *liveTokens) set(token Token, id ShardID) {
	run := l.runs[token/tokensInRun]
	run[token%tokensInRun] = id
	if run == [tokensInRun]ShardID{} {
		delete(l.runs, token/tokensInRun)
	} else {
		l.runs[token/tokensInRun] = run
	}
}
