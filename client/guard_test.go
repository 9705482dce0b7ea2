package client_test

import (
	"sync"
	"testing"

	"tenure/client"
)

func TestGuardLetsNoWriteLandAfterOneWithAHigherToken(t *testing.T) {
	var (
		guard   client.Guard
		writers sync.WaitGroup
		mu      sync.Mutex
		landed  uint64
	)
	for range 8 {
		writers.Go(func() {
			for token := range uint64(20_000) {
				guard.Do(token, func() error {
					mu.Lock()
					defer mu.Unlock()
					if token < landed || token == 0 {
						t.Errorf("token %d landed after %d", token, landed)
					}
					landed = token
					return nil
				})
			}
		})
	}
	if writers.Wait(); landed != 19_999 {
		t.Errorf("the last write had token %d", landed)
	}
}
