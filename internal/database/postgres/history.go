package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"tenure/internal/process/plainfile"
)

// A history is the text of a timeline's history file. It has a line for each earlier timeline, with the offset at which that was left.
//
// Two standbys that are promoted without hearing of each other take the same timeline, often at the same offset, and PostgreSQL
// would let one follow the other and confirm WAL that does not fit its own. So before a promotion we add a comment, the [signature], to the
// present file. PostgreSQL copies that into the next, which every standby fetches before any of its WAL. Different reigns then have different texts.
//
// That is also where the token is stored. No dump has it, no lock hides it, and no statement changes it.
type history string

// lastComments belong to the next timeline, which may never have begun.
var lastComments = regexp.MustCompile(`(?m)(^#.*\n|^\n)*\z`)

func (h history) trimmed() history { return history(lastComments.ReplaceAllString(string(h), "")) }

func (h history) continues(earlier history) bool {
	return strings.HasPrefix(string(h), string(earlier.trimmed()))
}

// An ending is the offset at which a timeline was left.
type ending struct {
	timeline uint32
	offset   uint64
}

func (h history) endings() (all []ending) {
	for line := range strings.Lines(string(h)) {
		var timeline, high, low uint32
		if _, err := fmt.Sscanf(line, "%d\t%X/%X", &timeline, &high, &low); err == nil {
			all = append(all, ending{timeline, uint64(high)<<32 | uint64(low)})
		}
	}
	return all
}

// endOf returns where an ancestor was left.
func (h history) endOf(timeline uint32) (offset uint64, found bool) {
	for _, e := range h.endings() {
		if e.timeline == timeline {
			return e.offset, true
		}
	}
	return 0, false
}

// began returns the offset at which the history's own timeline begins.
func (h history) began() (offset uint64) {
	for _, e := range h.endings() {
		offset = e.offset
	}
	return offset
}

// A signature says whose promotion began a timeline. Those of the release before have only the token.
type signature struct {
	token       uint64
	node, shard string
}

var signatureLine = regexp.MustCompile(`^# The next timeline is that of token (\d+)(?:, on (\S+), for (\S+))?\.\n`)

func (s signature) String() string {
	return fmt.Sprintf("# The next timeline is that of token %d, on %s, for %s.\n", s.token, s.node, url.PathEscape(s.shard))
}

// lastSignature also reports whether that is of the history's own timeline. If not, something else has promoted the server since.
func (h history) lastSignature() (last signature, own bool) {
	since := 0
	for line := range strings.Lines(string(h.trimmed())) {
		if found := signatureLine.FindStringSubmatch(line); found != nil {
			last.token, _ = strconv.ParseUint(found[1], 10, 64) // We have written it.
			last.shard, _ = url.PathUnescape(found[3])
			last.node, since = found[2], 0
		} else {
			since += len(history(line).endings())
		}
	}
	return last, last.token != 0 && since == 1
}

func (s *server) historyPath(timeline uint32) string {
	return s.path(fmt.Sprintf("pg_wal/%08X.history", timeline))
}

func (s *server) history(timeline uint32) (history, error) {
	text, err := os.ReadFile(s.historyPath(timeline))
	if errors.Is(err, fs.ErrNotExist) && timeline <= 1 {
		return "", nil
	}
	return history(text), err
}

// timelines returns the last of which the server has WAL, and the last of which it has a history.
func (s *server) timelines() (reached, known uint32, err error) {
	files, err := os.ReadDir(s.path("pg_wal"))
	for _, file := range files {
		var timeline uint32
		if _, err := fmt.Sscanf(file.Name(), "%8X", &timeline); err != nil || len(file.Name()) < len("00000001.history") {
			continue
		}
		if strings.HasSuffix(file.Name(), ".history") {
			known = max(known, timeline)
		} else if !strings.HasPrefix(file.Name(), "archive") {
			reached = max(reached, timeline)
		}
	}
	return reached, known, err
}

// forgetUnreachedTimelines is for a server that is down. One that has forked does not start if it has fetched its successor's history.
func (s *server) forgetUnreachedTimelines() error {
	reached, known, err := s.timelines()
	for timeline := known; timeline > reached && reached != 0 && err == nil; timeline-- {
		err = os.RemoveAll(s.historyPath(timeline))
	}
	return err
}

// identify returns the database's identifier, and the timeline that a server writes or replays.
func identify(ctx context.Context, conn *pgx.Conn) (system string, timeline uint32, err error) {
	err = conn.QueryRow(ctx, "IDENTIFY_SYSTEM").Scan(&system, &timeline, nil, nil)
	return system, timeline, err
}

// sign ends a timeline's history with a comment, or with none. One that stayed would be copied by a promotion that is not ours.
func (s *server) sign(timeline uint32, comment string) error {
	present, err := s.history(timeline)
	if wanted := present.trimmed() + history(comment); err == nil && wanted != present {
		return plainfile.Write(s.historyPath(timeline), []byte(wanted), 0o600)
	}
	return err
}

// signOnward signs each timeline that a promotion could leave: the one of the last record, and any later one that has been fetched.
// It returns the last of those.
func (s *server) signOnward(timeline uint32, comment string) (known uint32, err error) {
	if _, known, err = s.timelines(); err == nil {
		err = s.sign(timeline, comment)
	}
	for later := timeline + 1; later <= known && err == nil; later++ {
		if err = s.sign(later, comment); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return max(timeline, known), err
}
