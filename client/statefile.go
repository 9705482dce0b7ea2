package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/hostport"
	"tenure/internal/process/plainfile"
)

// The whole fleet hears of a configuration within milliseconds, and nodes may share machines and disks. So
// each saves it at a random time within this. A newcomer is listed for longer than that before it votes.
const saveWithin = 600 * time.Millisecond

// retrySaveAfter is the wait after a write that has failed. The disk may have been full for a moment, and the next reshape
// may be months away.
const retrySaveAfter = 500 * time.Millisecond

// A stateFile keeps the newest configuration on disk, as JSON. It is written in the background, so
// that a slow disk delays no renewal. Without a path it does nothing.
type stateFile struct {
	path string
	log  *slog.Logger

	writing sync.Mutex // Held for the whole of a write, and taken before mu.
	failing bool       // The last write failed, and that has been logged.

	mu      sync.Mutex
	exists  bool              // If not, the cluster's id is not on disk, and that cannot wait.
	pending *pb.Configuration // Not yet written.
	timer   *time.Timer       // Nil unless a write is to come.
	closed  bool
}

// open checks c and loads its certificates. It returns its state file and the configuration in it, if that
// is to be used.
func (c *Cluster) open() (_ *stateFile, known *pb.Configuration, err error) {
	if c.TLS == nil && c.Certs != "" {
		c.TLS, err = LoadTLS(c.Certs)
		if err != nil {
			return nil, nil, err
		}
	}
	c.Servers = slices.Clone(c.Servers)
	for i, address := range c.Servers {
		if c.Servers[i], err = hostport.Parse(address); err != nil {
			return nil, nil, fmt.Errorf("the list of servers: %w", err)
		}
	}
	f := &stateFile{path: c.StateFile, log: c.log()}
	known, err = f.load()
	if c.ID != "" && (err != nil || known != nil && known.ClusterId != c.ID) {
		f.log.Warn("the state file is not of the cluster asked for, and will be replaced", "file", f.path, "cluster", c.ID)
		known = nil
		err = nil
	}
	switch {
	case err != nil: // To carry on without the id in it would be to join whichever cluster answers.
		return nil, nil, fmt.Errorf("state file %s: %w; remove it, or give the cluster's id", f.path, err)
	case known == nil && len(c.Servers) == 0 && c.Discovery == nil:
		return nil, nil, errors.New("no servers are known: give their addresses or a source of them")
	}
	f.exists = known != nil
	return f, known, nil
}

func (f *stateFile) load() (*pb.Configuration, error) {
	if f.path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	config := &pb.Configuration{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, config); err != nil {
		return nil, err
	}
	if config.ClusterId == "" {
		return nil, errors.New("it names no cluster")
	}
	return config, nil
}

func (f *stateFile) save(config *pb.Configuration) {
	if f.path == "" {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	var delay time.Duration
	if f.exists {
		delay = rand.N(saveWithin)
	}
	f.exists = true
	f.pending = config
	f.writeAfter(delay)
}

func (f *stateFile) writeAfter(delay time.Duration) {
	if f.timer == nil && !f.closed {
		f.timer = time.AfterFunc(delay, f.writePending)
	}
}

func (f *stateFile) writePending() {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	config := f.pending
	f.pending = nil
	f.timer = nil
	f.mu.Unlock()
	if config == nil {
		return
	}
	// Another Node or Conn may share the file. One that cannot be read is replaced.
	if kept, _ := f.load(); kept.GetClusterId() == config.ClusterId && kept.GetNumber() > config.Number {
		return
	}
	text, err := spell(config)
	if err == nil {
		err = plainfile.Write(f.path, text, 0o644)
	}
	if err != nil && !f.failing {
		f.log.Warn("could not save the list of servers, and will go on trying", "file", f.path, "error", err)
	}
	f.failing = err != nil
	if f.failing {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.pending = cmp.Or(f.pending, config)
		f.writeAfter(retrySaveAfter)
	}
}

// A spelling is a configuration as it is sent, and as it is saved.
type spelling struct{ wire, text []byte }

// lastSpelling is shared by a process's Nodes and Conns, which all save the same. The JSON is a third of the cost of that.
var lastSpelling atomic.Pointer[spelling]

func spell(config *pb.Configuration) ([]byte, error) {
	wire, _ := config.MarshalVT() // Generated code has no way to fail.
	if last := lastSpelling.Load(); last != nil && bytes.Equal(last.wire, wire) {
		return last.text, nil
	}
	text, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(config)
	if err == nil {
		lastSpelling.Store(&spelling{wire, text})
	}
	return text, err
}

// close writes without more delay everything saved so far, for the last time, and returns when that is done.
func (f *stateFile) close() {
	f.mu.Lock()
	f.closed = true
	if f.timer != nil {
		f.timer.Stop()
	}
	f.mu.Unlock()
	f.writePending()
}
