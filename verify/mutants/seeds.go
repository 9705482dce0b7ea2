package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
)

const seedsFile = "verify/mutants/seeds.json"

// seeds has the seed that last found each bug. It only saves time: a change to the core can give any seed another run, and
// the hunt then goes on to others.
type seeds struct {
	mu     sync.Mutex
	byName map[string]uint64
}

func readSeeds(path string) (*seeds, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := &seeds{byName: map[string]uint64{}}
	if err := json.Unmarshal(text, &s.byName); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// of returns the bug's seed, or 0.
func (s *seeds) of(b *bug) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byName[b.name]
}

func (s *seeds) note(b *bug, seed uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byName[b.name] = seed
}

func (s *seeds) write(path string) error {
	text, err := json.MarshalIndent(s.byName, "", "\t")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
