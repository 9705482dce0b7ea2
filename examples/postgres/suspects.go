//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// A file that is ahead of the WAL is only a *suspect*. CREATE INDEX, VACUUM FULL and their like write a new file without first flushing
// its WAL, and after a crash no table has that file. Only the catalogs tell it from a file that is damaged, and only after recovery.
// So the data is *tried*: a server recovers it where no application or standby can connect, and is asked whether the file is in use.

func suspects() (files []string, _ error) {
	if err := load(suspectsFile, &files); !errors.Is(err, fs.ErrNotExist) {
		return files, err
	}
	return nil, nil
}

// suspect keeps the earlier ones, since a recovery that was cut short may have written over their pages.
func (n *node) suspect(files []string) error {
	slog.Warn("in doubt", "because", "these files are ahead of the WAL, which is damage unless they were still being created", "files", files)
	earlier, err := suspects()
	if err := errors.Join(err, n.doubt()); err != nil {
		return err
	}
	return save(suspectsFile, slices.Compact(slices.Sorted(slices.Values(append(earlier, files...)))))
}

// trySuspects is for a sealed server that has no process left, and leaves it so. It fails unless no page is ahead of the WAL any more.
func (n *node) trySuspects(ctx context.Context, options []string) error {
	files, err := suspects()
	if len(files) == 0 {
		return err
	}
	logins := filepath.Join(n.Dir, trialDir, "pg_hba.conf")
	if err := errors.Join(os.RemoveAll(trialDir), os.Mkdir(trialDir, 0o700), os.WriteFile(logins, []byte("local all all trust\n"), 0o600)); err != nil {
		return err
	}
	defer os.RemoveAll(trialDir)
	private := []string{"--listen_addresses=", "--unix_socket_directories=../" + trialDir, "--hba_file=" + logins}
	if err = n.launch(ctx, trialAlias, slices.Concat(options, private)...); err == nil {
		err = n.awaitVerdict(ctx, files)
	}
	if err != nil {
		return errors.Join(err, n.halt(ctx, killed))
	}
	end, err := n.haltAndRead(ctx)
	if err != nil {
		return err
	}
	return acquit(files, end)
}

// trialAlias is none that aliasIn finds, so a server that a trial has left is not taken for one that has started.
const trialAlias alias = "nobody"

// awaitVerdict relies on a crashed primary's taking no session before it has replayed all of its WAL.
func (n *node) awaitVerdict(ctx context.Context, files []string) error {
	looked, recovered := time.Now(), false
	return until(ctx, func() (bool, error) {
		file, why := n.firstInUse(ctx, files)
		switch {
		case file != "":
			return true, n.condemn(fmt.Errorf("%w, in %s", errAheadOfWAL, file))
		case why == nil:
			return true, nil
		case !n.running():
			return false, errNotRunning
		case time.Since(looked) < patience:
			return false, nil
		case recovered: // It is mute.
			return true, n.condemn(fmt.Errorf("%w, in %v, and its server does not say whether those are in use: %w", errAheadOfWAL, files, why))
		}
		_, err := n.replayed()
		looked, recovered = time.Now(), err == nil || isDamage(err)
		return false, nil
	})
}

// firstInUse also counts any file that a prepared transaction might yet commit.
func (n *node) firstInUse(ctx context.Context, files []string) (string, error) {
	for _, file := range files {
		folder, number := filepath.Split(relationFile.ReplaceAllString(file, "$1"))
		database, tablespace := "postgres", "pg_global" // Each database knows the shared catalogs.
		if oid := filepath.Base(folder); oid != "global" {
			tablespace = "pg_default"
			err := n.askOnTrial(ctx, database, "select datname::text from pg_database where oid::text = $1", oid, &database)
			if errors.Is(err, pgx.ErrNoRows) {
				continue
			} else if err != nil {
				return "", err
			}
		}
		var used bool
		query := `select pg_filenode_relation(oid, $1::text::oid) is not null from pg_tablespace where spcname = '` + tablespace + `'`
		if err := n.askOnTrial(ctx, database, query, number, &used); err != nil {
			return "", err
		} else if used || mayHavePrepared() {
			return file, nil
		}
	}
	return "", nil
}

func (n *node) askOnTrial(ctx context.Context, database, query, argument string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	config, err := pgx.ParseConfig(conninfo(n.Address) + "&sslmode=disable")
	if err != nil {
		return err
	}
	config.Database = database
	conn, err := logInAt(ctx, config, func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", fmt.Sprintf("%s/.s.PGSQL.%d", trialDir, config.Port)) // A whole path may be too long.
	})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.QueryRow(ctx, query, pgx.QueryExecModeExec, argument).Scan(into)
}

// acquit blanks the files. The WAL may not say that their numbers were taken, so a later primary's table could be replayed into one.
func acquit(files []string, end lsn) error {
	slog.Info("no table has those files, so they are blanked")
	if err := save(blankedFile, end); err != nil {
		return err
	}
	for _, file := range files {
		info, err := os.Stat(file)
		if err == nil {
			err = errors.Join(os.Truncate(file, 0), os.Truncate(file, info.Size()), syncPath(file))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return remove(suspectsFile)
}

// mayNeedBlanked reports whether the primary has more of the reign at whose end files were blanked. So this node's WAL was damaged
// after all, and the rest may commit them.
func mayNeedBlanked(ours, theirs history, end lsn) bool {
	var blankedAt lsn
	if err := load(blankedFile, &blankedAt); errors.Is(err, fs.ErrNotExist) || err == nil && blankedAt != end {
		return false
	}
	return len(theirs) <= len(ours) || theirs[len(ours)].Start > end
}
