package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/process/plainfile"
	"tenure/internal/server/problems"
	"tenure/internal/storage/backup"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
)

type backupCommand struct {
	File   string `arg:"" help:"Where to write it. A file that is there is replaced only by a whole backup."`
	Verify bool   `help:"Only check the file, and say what it is a backup of."`
	Keep   *int   `placeholder:"N" help:"The path is a folder: add a dated file to it, and then delete this cluster's oldest until N are left."`
	keyFlag
}

func (c *backupCommand) Validate() error {
	info, err := os.Stat(c.File)
	switch folder := err == nil && info.IsDir(); {
	case c.File == "-":
		return errors.New("a backup is read back to be verified, so it cannot go to standard output; name a file")
	case c.Verify:
	case c.Keep == nil && folder:
		return fmt.Errorf("%s is a folder; name a file, or give --keep N to keep dated files in it", c.File)
	case c.Keep != nil && !folder:
		return fmt.Errorf("with --keep, %s must be a folder that exists", c.File)
	case c.Keep != nil && *c.Keep < 1:
		return errors.New("--keep counts the new backup too, so it must be at least 1")
	}
	return nil
}

func (c *backupCommand) Run(ctx context.Context, p *program, o *operator.Operator) error {
	key, err := c.readKey()
	switch {
	case err != nil:
		return err
	case c.Verify:
		return readFile(c.File, func(f *os.File) error {
			summary, err := backup.Verify(f, key)
			if err != nil {
				return err
			}
			return p.print(summary, describeBackup(c.File, summary))
		})
	case c.Keep == nil:
		summary, err := p.replaceBackup(c.File, key, func(w io.Writer) error { return o.Backup(ctx, w) })
		if err != nil {
			return err
		}
		return p.reportBackup(ctx, o, c.File, summary)
	}
	ctx = p.reloadAtSIGHUP(ctx, p.reloadLog())
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	kept := series{c.File, status.ClusterId, key}
	release, err := reserve(kept.lock(), kept.unfinished(), "a backup of this cluster to "+c.File)
	if err != nil {
		return err
	}
	defer release() // Only after the pruning. Or two that overlapped could each delete the other.
	path := kept.pathAt(time.Now())
	summary, err := p.writeBackup(path, kept.unfinished(), key, func(w io.Writer) error { return o.Backup(ctx, w) })
	if err != nil {
		return err
	}
	return errors.Join(p.reportBackup(ctx, o, path, summary),
		kept.prune(*c.Keep, path, summary.Revision, func(err error) { p.say("warning: a backup is left out of the pruning: %v", err) }))
}

func (p *program) reportBackup(ctx context.Context, o *operator.Operator, path string, summary backup.Summary) error {
	if err := o.NoteBackup(ctx, summary.ClusterID); err != nil {
		p.say("warning: the backup is whole, but the servers' metrics will not show it: %s", explain(err))
	}
	return p.print(summary, describeBackup(path, summary))
}

// replaceBackup is writeBackup to a path that the operator has named.
func (p *program) replaceBackup(path string, key backup.Key, write func(io.Writer) error) (backup.Summary, error) {
	path, err := plainfile.Resolve(path)
	if err != nil {
		return backup.Summary{}, err
	}
	release, err := reserve(path+".next.lock", path+".next", path)
	if err != nil {
		return backup.Summary{}, err
	}
	defer release()
	return p.writeBackup(path, path+".next", key, write)
}

// writeBackup gives the path a backup that has been read back and found whole. It is private, like a data directory.
func (p *program) writeBackup(path, unfinished string, key backup.Key, write func(io.Writer) error) (summary backup.Summary, err error) {
	err = p.replaceFile(path, unfinished, func(f *os.File) error {
		w := &syncingWriter{file: f}
		if err := errors.Join(key.Encrypt(w, write), w.syncs.Wait()); err != nil {
			return err
		}
		info, err := f.Stat()
		if err == nil {
			summary, err = backup.Verify(io.NewSectionReader(f, 0, info.Size()), key)
		}
		return err
	})
	if err == nil && !summary.Encrypted {
		p.say("warning: the backup is not encrypted. Make a key with `tenure certs backup-key`, and give it as --backup-key.")
	}
	return summary, err
}

// A syncingWriter syncs a file as it grows. One sync of gigabytes at its end would hold up the log of a server on the same disk for seconds.
type syncingWriter struct {
	file     *os.File
	unsynced int
	syncs    errgroup.Group
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	const syncEvery = 8 << 20
	if w.unsynced += len(p); w.unsynced >= syncEvery {
		if err := w.syncs.Wait(); err != nil {
			return 0, err
		}
		w.unsynced = 0
		w.syncs.Go(w.file.Sync)
	}
	return w.file.Write(p)
}

func readFile(path string, read func(*os.File) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return read(f)
}

func (p *program) disk() disk.Disk { return disk.Real(slog.New(slog.NewTextHandler(p.stderr, nil))) }

func describeBackup(path string, s backup.Summary) string {
	return fmt.Sprintf("%s holds %s of cluster %s, as of revision %d, written %s.\nIts digest is %s.",
		path, count(s.Keys, "key"), s.ClusterID, s.Revision, s.TakenAt.Format(time.RFC3339), s.Digest)
}

// A disaster has the flags of a command after which the old cluster must never serve again.
type disaster struct {
	DataDir string `required:"" placeholder:"DIR" help:"The server's data directory."`
	// Unlike other flags this has no TENURE_* variable, which could be left over from another disaster than the one meant.
	//
	// It gains nothing but leave to go on. It is off because an old cluster that still runs would grant the same shards. Turn it on once
	// every old server is stopped for good. It has no journal entry of its own; see journal/disks/restores.md for restores.
	OldServersStopped bool `env:"-" help:"Confirm that every server of the old cluster is stopped, and will stay so."`
}

// confirm has the operator say what no program can check.
func (d *disaster) confirm(p *program) error {
	if d.OldServersStopped {
		return nil
	}
	p.say("This leads to a new cluster. If the old one can still form a majority, even behind a broken network,")
	p.say("the two will give the same shard to different nodes.")
	p.say("Is every old server stopped, and kept from starting again? Type \"stopped\" if so:")
	if answer, _ := bufio.NewReader(p.stdin).ReadString('\n'); strings.TrimSpace(answer) != "stopped" {
		return errors.New("nothing was done: stop the old servers, then confirm, or give --old-servers-stopped")
	}
	return nil
}

type restoreCommand struct {
	File     string   `arg:"" help:"A file from 'tenure backup' or 'tenure recover'."`
	Disaster disaster `embed:""`
	// HadSponsors gains the wait for old nodes where the backup does not show the need. It is off because the backup usually does. Turn it
	// on if the failsafe was first used after the backup was taken. See journal/leases/failsafe.md.
	HadSponsors bool `env:"-" help:"Nodes have had the failsafe since the backup, so grant nothing until 'tenure cluster lift-embargo'. Give it on every server or on none."`
	keyFlag
}

func (c *restoreCommand) Run(p *program) error {
	key, err := c.readKey()
	if err != nil {
		return err
	}
	return readFile(c.File, func(f *os.File) error {
		if err := c.Disaster.confirm(p); err != nil {
			return err
		}
		summary, err := backup.RestoreWith(p.disk(), f, key, c.Disaster.DataDir, time.Now(), c.HadSponsors)
		if err != nil {
			return err
		}
		if summary.HadSponsors {
			defer p.say("After that, %s.", problems.AwaitsOldNodes)
		}
		defer p.say("\nRestore the same file for each new server, start them with `tenure serve`, and run `tenure cluster init`.")
		return p.print(summary, describeBackup(c.File, summary), c.Disaster.DataDir+" is now a spare that is seeded with it.")
	})
}

type recoverCommand struct {
	File     string   `arg:"" help:"Where to write the backup."`
	From     string   `placeholder:"NAME" help:"Which part of the directory to read: data, aside, aside-2... (default: the newest that has a state)."`
	Disaster disaster `embed:""`
	keyFlag
}

func (c *recoverCommand) Run(p *program) error {
	key, err := c.readKey()
	if err != nil {
		return err
	}
	if err := c.Disaster.confirm(p); err != nil {
		return err
	}
	var r backup.Recovery
	written, err := p.replaceBackup(c.File, key, func(w io.Writer) (err error) {
		r, err = backup.Recover(p.disk(), c.Disaster.DataDir, c.From, w, time.Now())
		return err
	})
	if err != nil {
		return err
	}
	r.Summary = written
	defer p.say("\nRecover every survivor. Keep to the files in which a loss was accepted last, if any was.\n" +
		"Two files are of different histories if neither has the other's last mark, unless one ends before the other's marks begin: keep to the one that you want.\n" +
		"Pass over any file that lacks an entry which another knows to be committed, or has it in another term.\n" +
		"Of the rest, `tenure restore` the one with the highest term, and then the highest entry.")
	return p.print(r, describeBackup(c.File, r.Summary), describeRecovery(r))
}

func describeRecovery(r backup.Recovery) string {
	text := fmt.Sprintf("It reaches term %d, entry %d. Writes that the cluster acknowledged after that are lost.", r.Term, r.Index)
	text += fmt.Sprintf("\nIt is known to be committed up to entry %d, of term %d.", r.Committed.Index, r.Committed.Term)
	from := r.Committed.Index + 1
	for _, end := range r.TermEnds {
		text += fmt.Sprintf("\nEntries %d to %d, of term %d, were not known to be committed, and may hold writes that were never acknowledged.", from, end.Index, end.Term)
		from = end.Index + 1
	}
	if r.Marks != nil {
		text += "\nThe marks of its history, by term, are " + strings.Join(r.Marks, " ") + "."
	}
	if r.LossAcceptedAt != 0 {
		text += fmt.Sprintf("\nThe loss of another history was accepted in it, at revision %d.", r.LossAcceptedAt)
	}
	if r.SetAside {
		text += "\nIt comes from data that the server had set aside as damaged, out of date or a copy."
	}
	for _, other := range r.Others {
		text += fmt.Sprintf("\nThe directory also has a state in %s, which may reach further: recover that too, with --from %[1]s.", other)
	}
	if r.LogDamage != "" {
		text += "\nIt stops short of what this server once held, because " + r.LogDamage
	}
	return text
}

type vouchCommand struct {
	DataDir string `required:"" placeholder:"DIR" help:"The directory, where it is now. It must have been copied after its server stopped, and the original must never run again."`
}

func (c *vouchCommand) Run(p *program) error {
	if link := firstLink(c.DataDir); link != "" {
		return fmt.Errorf("%s is a symbolic link, which may lead to the original, so keep that: copy with `cp -aL`, and name the copy itself", link)
	}
	identity, err := datadir.Vouch(p.disk(), c.DataDir)
	if err != nil {
		return err
	}
	return p.print(map[string]string{"id": fmt.Sprint(identity.Id)},
		fmt.Sprintf("%s will start as the server that it was. Delete the original: two servers under one id can break every promise.", c.DataDir))
}

// firstLink returns the directory, or something in it, if that is a symbolic link. A copy of a link is no copy of the data.
func firstLink(dir string) (link string) {
	// What cannot be read is for Vouch to report.
	_ = filepath.WalkDir(filepath.Clean(dir), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() == fs.ModeSymlink {
			link = path
			return fs.SkipAll
		}
		return nil
	})
	return link
}
