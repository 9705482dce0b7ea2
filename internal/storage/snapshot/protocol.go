// Package snapshot carries a checkpoint of the state from one server to another.
//
// The fetcher connects and sends a SnapshotRequest. The source answers with empty SnapshotReplies
// while it makes a checkpoint, then with one that lists the checkpoint's files, and then sends their
// bytes end to end, in chunks. Each message and chunk is a checksummed frame.
//
// There is one cure for every mishap: hang up, and ask again from the position reached. If the source
// still has that checkpoint it goes on from there; if not, it lists another and starts from nothing.
// The fetcher sets the pace by how fast it reads, since it is its disk that takes the writes.
package snapshot

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"time"

	"tenure/internal/core/wire"
)

const (
	// chunkSize is all the file data that either side holds in memory.
	chunkSize = 256 << 10

	// patience is how long a fetcher bears a source that sends nothing, before it tries the next. A choice doubles it.
	patience = 2 * time.Second
	// maxPreparation is how long a source may take over a checkpoint. That is a flush and some hard
	// links, well under a second, unless its disk is slow. A choice doubles it too.
	maxPreparation = 5 * time.Second
	// keepFor is how long a source waits for a fetcher to read on, or to come back: time for a restart.
	keepFor = time.Minute
	// shareFor is how long a checkpoint is offered to new fetchers. The newcomers of one reshape ask
	// together; one that came later would start far behind, where the log may have been cut.
	shareFor = 3 * time.Second

	// maxFileSize keeps the sum of the sizes in one frame, a million at most, far from overflow.
	maxFileSize = 1 << 40
)

// plainName admits the names that Pebble gives its files, and none that leads out of a directory.
var plainName = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z.-]{0,99}$`)

// check refuses a list of files that it would not be safe to create.
func check(c *wire.Checkpoint) error {
	if c.Id == 0 || len(c.Files) == 0 {
		return errors.New("the checkpoint has no id or no files")
	}
	seen := make(map[string]bool)
	for _, f := range c.Files {
		if !plainName.MatchString(f.Name) || seen[f.Name] || f.Size > maxFileSize {
			return fmt.Errorf("the checkpoint lists an impossible file, %.100q of %d bytes", f.Name, f.Size)
		}
		seen[f.Name] = true
	}
	return nil
}

func totalSize(c *wire.Checkpoint) (total uint64) {
	for _, f := range c.GetFiles() {
		total += f.Size
	}
	return total
}

// An impatientConn fails a read or a write that takes longer than its limit.
type impatientConn struct {
	net.Conn
	limit time.Duration
}

func (c impatientConn) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.limit)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.limit)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
