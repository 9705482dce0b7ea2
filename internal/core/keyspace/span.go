package keyspace

import (
	"bytes"
	"slices"
)

// A Span is some keys, as etcd names them. With no End it is Key alone. With an End of one zero byte it is Key and all
// above it. Otherwise it is from Key up to End, which is left out.
type Span struct{ Key, End []byte }

// Under returns the keys that have a prefix.
func Under(prefix []byte) Span {
	if end := PrefixEnd(prefix); end != nil {
		return Span{prefix, end}
	}
	return Span{prefix, []byte{0}}
}

// Meets reports whether any key of the span has the prefix.
func (s Span) Meets(prefix []byte) bool { return bytes.HasPrefix(s.Key, prefix) || s.Has(prefix) }

func (s Span) Single() bool  { return len(s.End) == 0 }
func (s Span) Endless() bool { return len(s.End) == 1 && s.End[0] == 0 }

func (s Span) Has(key []byte) bool {
	if s.Single() {
		return bytes.Equal(key, s.Key)
	}
	return bytes.Compare(s.Key, key) <= 0 && (s.Endless() || bytes.Compare(key, s.End) < 0)
}

// Within reports whether every key of the span has the prefix.
func (s Span) Within(prefix []byte) bool {
	if !bytes.HasPrefix(s.Key, prefix) {
		return false
	}
	end := PrefixEnd(prefix)
	return s.Single() || end == nil || !s.Endless() && bytes.Compare(s.End, end) <= 0
}

// Stem returns a prefix of every key in the span, and of as few others as it can tell.
func (s Span) Stem() []byte {
	if s.Within(s.Key) {
		return s.Key
	}
	common := 0
	for common < min(len(s.Key), len(s.End)) && s.Key[common] == s.End[common] && !s.Endless() {
		common++
	}
	return s.Key[:common]
}

// PrefixEnd returns the least key above all that have the prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return append(slices.Clone(prefix[:i]), b+1)
		}
	}
	return nil
}
