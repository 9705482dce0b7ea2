package sidecar

import (
	"os"
	"sync"
)

// spareFiles is enough for a few hooks to start at once, each of which needs six.
const spareFiles = 32

// spare has files that are kept open only to be closed when a primary must be demoted, since by then the process may have no other.
var spare reserve

type reserve struct {
	mu    sync.Mutex
	files []*os.File
	loans int
}

// lend frees the files, until every loan has been repaid.
func (r *reserve) lend() (repay func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loans++
	closeAll(r.files...)
	r.files = nil
	return func() {
		r.mu.Lock()
		r.loans--
		r.mu.Unlock()
		r.fill()
	}
}

func (r *reserve) fill() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.loans == 0 && len(r.files) < spareFiles {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return // The next demotion tries again.
		}
		r.files = append(r.files, file)
	}
}
