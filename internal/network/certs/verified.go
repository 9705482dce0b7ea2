package certs

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

// To check a chain's signatures is a quarter of a handshake, and a fleet that restarts presents the chains that it did before. So the
// process remembers which have led to which authorities. Each handshake still proves that the caller has the key.
var verified = verdicts{until: map[question]validity{}}

// maxVerdicts is one for each node that a cluster may have, in about 10 MB. At that many, all are forgotten.
const maxVerdicts = 1 << 17

// A question is a digest of some authorities, a usage and a chain.
type question [sha256.Size]byte

// A validity is when every certificate on a path is in date, in seconds since 1970.
type validity struct{ from, to int64 }

type verdicts struct {
	mu    sync.Mutex
	until map[question]validity
}

// ask digests its arguments. It needs no separators, since each certificate begins with its own length.
func ask(authorities []byte, usage x509.ExtKeyUsage, chain []*x509.Certificate) (q question) {
	trusted := sha256.Sum256(authorities)
	h := sha256.New()
	h.Write(append(trusted[:], byte(usage)))
	for _, cert := range chain {
		h.Write(cert.Raw)
	}
	h.Sum(q[:0])
	return q
}

func (v *verdicts) hold(q question, now time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	valid, found := v.until[q]
	return found && valid.from <= now.Unix() && now.Unix() < valid.to
}

func (v *verdicts) add(q question, paths [][]*x509.Certificate) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.until) >= maxVerdicts {
		clear(v.until)
	}
	begins := slices.MaxFunc(paths[0], func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore
	v.until[q] = validity{begins.Unix(), expiryOf(paths[0]).Unix()}
}

func expiryOf(path []*x509.Certificate) time.Time {
	return slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
