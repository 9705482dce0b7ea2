package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tenure/internal/process/plainfile"
	"tenure/internal/storage/backup"
)

type keyFlag struct {
	// BackupKey gains backups that nobody else can read or forge. It is off because only the operator can keep a key that outlives the
	// cluster. Turn it on for every backup that leaves the servers. See journal/serving/backup-keys.md.
	BackupKey string `placeholder:"FILE" help:"The file from 'tenure certs backup-key', with which the backup is encrypted."`
}

func (f keyFlag) readKey() (key backup.Key, err error) {
	if f.BackupKey == "" {
		return key, nil
	}
	if strings.Contains(f.BackupKey, "AGE-SECRET-KEY-") { // The error of a missing file would put it in a log.
		return key, errors.New("--backup-key takes the name of a file, and was given the key itself")
	}
	if err := readFile(f.BackupKey, func(file *os.File) (err error) { key, err = backup.ReadKey(file); return err }); err != nil {
		return key, fmt.Errorf("the backup key in %s: %w", f.BackupKey, err)
	}
	return key, nil
}

type certsBackupKey struct{}

func (certsBackupKey) Run(p *program) error {
	path := filepath.Join(p.Certificates.Dir, "backup.key")
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and backups may need it; for another key, give another --dir", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text, err := backup.NewKeyFile()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(p.Certificates.Dir, 0o755); err != nil {
		return err
	}
	if err := plainfile.Write(path, text, 0o600); err != nil {
		return err
	}
	return p.print(map[string]string{"file": path},
		fmt.Sprintf("Give %s as --backup-key. Keep a copy away from the cluster: without it, its backups cannot be restored.", path))
}
