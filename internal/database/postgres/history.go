package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"tenure/internal/process/plainfile"
)

// A history is the text of a timeline's history file. It has a line for each earlier timeline, with the offset at which that was left.
//
// Two standbys that are promoted without hearing of each other take the same timeline, often at the same offset, and PostgreSQL
// would let one follow the other and confirm WAL that does not fit its own. So before a promotion we add a comment with the token to the
// present file. PostgreSQL copies that into the next, which every standby fetches before any of its WAL. Different reigns then have different texts.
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

func (d *driver) signNextTimeline(ctx context.Context, token uint64) error {
	conn, err := d.login.replicate(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, timeline, err := identify(ctx, conn)
	if err != nil {
		return err
	}
	present, err := d.server.history(timeline)
	if err != nil {
		return err
	}
	return plainfile.Write(d.server.historyPath(timeline), fmt.Appendf(nil, "%s# The next timeline is that of token %d.\n", present.trimmed(), token), 0o600)
}
