//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// PostgreSQL takes the first bad record for the end of its WAL, though it may have written pages from the records after that. Nothing
// but a clone takes those pages back: pg_rewind mends only what the readable WAL names, and replay passes over a page that seems
// newer than its record. So data that is ahead of its WAL is *condemned*. It never runs again, and the node waits to be cloned.

var (
	errDamaged    = fmt.Errorf("%w: its WAL is damaged", errUnknownData)
	errAheadOfWAL = errors.New("pages have been written from records that it no longer has")
)

func (n *node) condemn(why error) error {
	slog.Warn("in doubt until this node has been cloned", "because", "its WAL is damaged", "how", why)
	if err := n.doubt(); err != nil {
		return err
	}
	return errors.Join(errDamaged, replace(damagedFile, []byte(why.Error()+"\n")))
}

// isDamage is for an error from reading the WAL or the pages.
func isDamage(err error) bool {
	return errors.Is(err, errEndOfWAL) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// examine is for a server that is about to start, and notes which of a crashed primary's files are ahead of its WAL. Recovery would
// erase the evidence. A standby notes in pg_control how far its pages go, and seal holds its WAL to that.
func (n *node) examine(h history) error {
	c, err := readControl()
	if err != nil || !slices.Contains([]int32{shuttingDown, inCrashRecovery, inProduction}, c.State) {
		return err
	}
	if exists(labelFile) || len(segments()) == 0 {
		return nil // It is a new clone. Or the server cannot start, as until a volume is mounted.
	}
	switch files, err := n.filesAheadOfWAL(h, c); {
	case len(files) > 0:
		return n.suspect(files)
	case isDamage(err):
		return n.condemn(err)
	default:
		return err
	}
}

// filesAheadOfWAL are those that have a page from beyond the WAL's end.
func (n *node) filesAheadOfWAL(h history, c control) (files []string, _ error) {
	end, _, err := readEnd(h)
	if err != nil {
		return nil, err
	}
	// A record is flushed before its page is written. So the pages need not be read if the witness knows that no such record is missing.
	if flushed := n.testimony().Flushed; flushed != 0 && !exists(doubtFile) {
		if short, err := fallsShort(h, end, flushed); !short || err != nil {
			return nil, err
		}
	}
	tables, _ := filepath.Glob(dataDir + "/base/*/*") // The patterns are well formed.
	shared, _ := filepath.Glob(dataDir + "/global/*")
	for _, path := range append(tables, shared...) {
		m := relationFile.FindStringSubmatch(path)
		if m == nil || exists(m[1]+"_init") { // An unlogged one has no true positions.
			continue
		}
		if ahead, err := hasPageAfter(path, end, c.CheckpointTime); err != nil {
			return nil, err
		} else if ahead {
			files = append(files, path)
		}
	}
	return files, nil
}

var relationFile = regexp.MustCompile(`^(.*/\d+)(_vm)?(\.\d+)?$`)

// hasPageAfter does not read a file that is as it was before the last checkpoint began. A page begins with the end of its last record, in two halves.
func hasPageAfter(path string, end lsn, checkpointTime int64) (bool, error) {
	var s syscall.Stat_t
	if err := syscall.Stat(path, &s); err != nil || int64(s.Ctim.Sec)+1 < checkpointTime { // A file's clock is coarse.
		return false, err
	}
	f, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer f.Close()
	pages := bufio.NewReaderSize(f, 16*pageSize)
	for page := make([]byte, pageSize); ; {
		switch _, err := io.ReadFull(pages, page); {
		case err == io.EOF, err == io.ErrUnexpectedEOF:
			return false, nil
		case err != nil:
			return false, err
		case lsn(native.Uint32(page))<<32|lsn(native.Uint32(page[4:])) > end:
			return true, nil
		}
	}
}

// abstainAndClone is for condemned data. The other two may be in doubt, as after a power cut, and then need a third promise before there
// is a primary to clone. It has the mark for its position, so it counts only for a holder that has all that is known to be committed.
// It may have acknowledged more than that, so it is in doubt even if an operator has removed the file.
func (n *node) abstainAndClone(ctx context.Context, p primary) error {
	if err := errors.Join(sealed.save(), n.halt(ctx, killed)); err != nil {
		return err
	}
	mark, _, err := n.lastMark(ctx)
	if err != nil {
		return err
	}
	word := promise{Token: p.token, To: p.address, InDoubt: true, Mark: mark, position: mark}
	if err := save(promiseFile, word); err != nil {
		return err
	}
	if _, err := n.awaitReign(ctx, p, word); err != nil {
		return err
	}
	return n.clone(ctx, p, errDamaged)
}

// maxFalseStarts is how many servers in a row may begin recovery and soon end, before the data is blamed. A wrong verdict costs a clone.
const maxFalseStarts = 10

// countLife is told how long a server ran, if that got as far as recovery. So its settings and its port were in order.
func (n *node) countLife(life time.Duration) {
	if life < patience {
		n.falseStarts.Add(1)
	} else {
		n.falseStarts.Store(0)
	}
}

// cloneOnce is for data on which no server runs, whatever the reason. If that is not the cure, a second clone would not be.
func (n *node) cloneOnce(ctx context.Context, p primary) error {
	if exists(suspectsFile) {
		return n.condemn(errAheadOfWAL)
	}
	before := identity(dataDir)
	n.falseStarts.Store(math.MinInt64)
	err := n.clone(ctx, p, errors.New("its server keeps ending as it recovers: see postgres.log"))
	if identity(dataDir) == before {
		n.falseStarts.Store(0)
	}
	return err
}
