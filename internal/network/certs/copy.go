package certs

import (
	"context"
	"fmt"
	"time"
)

// A Copy is the files that a Store has in use, with the private key. It is for a pipe to a process that acts for ours, and
// that may start while the directory is half replaced.
type Copy struct {
	Dir                    string
	Authorities, Cert, Key []byte
}

// Copy returns the files that are in use, from memory.
func (s *Store) Copy() Copy {
	f := s.current.Load().files
	return Copy{s.dir, f.authorities, f.cert, f.key}
}

// Open returns a Store that begins with the copy, and goes on to follow its directory.
func (c Copy) Open() (*Store, error) {
	first, err := parseCredentials(files{c.Authorities, c.Cert, c.Key})
	if err != nil {
		return nil, fmt.Errorf("certificates in %s: %w", c.Dir, err)
	}
	s := &Store{dir: c.Dir, readAt: time.Now()}
	s.current.Store(first)
	return s, nil
}

// followEvery is far less than the time between two renewals.
const followEvery = 2 * time.Second

// Follow reads the files until ctx ends. A store that made no handshake for months would otherwise have only an expired
// certificate to fall back on, and would tell nobody of a bad replacement.
func (s *Store) Follow(ctx context.Context) {
	for ticks := time.Tick(followEvery); ; {
		select {
		case <-ticks:
			s.credentials()
		case <-ctx.Done():
			return
		}
	}
}
