package syncmarker

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tenure/internal/core/hosting"
	"tenure/internal/storage/disk/disktest"
)

var (
	must     = disktest.Must
	own      = fmt.Sprint("tenure-", os.Geteuid())
	recorded = hosting.Testimony{Start: 3, NextStart: 5, Writes: 7, Run: 9}
)

func open(t *testing.T, folder string) *Folder {
	t.Helper()
	f, err := Open(folder, t.TempDir(), 0, slog.New(slog.DiscardHandler))
	if err != nil && outsideTheVolume(folder, t.TempDir()) != nil {
		t.Skip("temporary files are on a volume whose mount cannot be seen")
	}
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func TestOnlyATestimonyOfThisIDAndSettingIsRecalled(t *testing.T) {
	folder := t.TempDir()
	must(t, open(t, folder).Record(1, recorded))
	f, path := open(t, folder), filepath.Join(folder, own, name(1))
	if got := f.Recall(1); got != recorded {
		t.Fatalf("the next process recalls %v", got)
	}
	none := func(why string, f *Folder, id uint64) {
		t.Helper()
		if got := f.Recall(id); got != (hosting.Testimony{}) {
			t.Errorf("%s, it recalls %v", why, got)
		}
	}
	rebooted := open(t, folder)
	rebooted.setting += "another boot"
	if got := rebooted.Recall(1); got.Vouches(recorded.Start, recorded.Writes) || got.Counted(recorded.Start) != recorded.Writes {
		t.Errorf("in another setting, it recalls %v", got)
	}

	whole, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(folder, own, name(2)), whole, 0o600))
	none("from another id's file", f, 2)
	for i := range whole {
		must(t, os.WriteFile(path, whole[:i], 0o600))
		none("cut short", f, 1)
		whole[i] ^= 1
		must(t, os.WriteFile(path, whole, 0o600))
		if i < len(whole)-sha256.Size {
			none("with a bit flipped", f, 1)
			none("with a bit flipped, in another setting", rebooted, 1)
		} else if got := rebooted.Recall(1); got.Vouches(recorded.Start, recorded.Writes) {
			t.Errorf("with a bit flipped in a checksum, it vouches in another setting: %v", got)
		} else if got := f.Recall(1); i < len(whole)-sha256.Size/2 && got.Vouches(recorded.Start, recorded.Writes) {
			t.Errorf("with a bit flipped in the checksum of its setting, it vouches: %v", got)
		}
		whole[i] ^= 1
	}
	must(t, f.Record(1, recorded))
	must(t, f.Record(1, hosting.Testimony{}))
	none("once it is erased", f, 1)
}

func TestATestimonyOfTheLastReleaseStillVouches(t *testing.T) {
	f := open(t, t.TempDir())
	body := f.encode(1, recorded)[:8*len(numbers(&recorded))]
	seal := sha256.Sum256([]byte(string(body) + name(1) + f.setting))
	must(t, f.root.WriteFile(name(1), append(body, seal[:]...), 0o600))
	if got := f.Recall(1); got != recorded {
		t.Errorf("it recalls %v", got)
	}
}

func TestATestimonyThatCannotBeReplacedIsErased(t *testing.T) {
	f := open(t, t.TempDir())
	must(t, f.Record(1, recorded))
	must(t, f.file.Close())
	must(t, f.Record(1, hosting.Testimony{Start: 3, NextStart: 3, Writes: 8, Run: 9}))
	if got := f.Recall(1); got == recorded {
		t.Error("the earlier one is still there")
	}
}

func TestAFolderThatOthersCouldHaveFilledIsRefused(t *testing.T) {
	for name, plant := range map[string]func(t *testing.T, path string) error{
		"a link": func(t *testing.T, path string) error { return os.Symlink(t.TempDir(), path) },
		"a FIFO": func(_ *testing.T, path string) error { return syscall.Mkfifo(path, 0o666) },
		"open to all": func(_ *testing.T, path string) error {
			return errors.Join(os.Mkdir(path, 0o700), os.Chmod(path, 0o777))
		},
		"another user's": func(t *testing.T, path string) error {
			if os.Geteuid() != 0 {
				t.Skip("only root can give a folder away")
			}
			return errors.Join(os.Mkdir(path, 0o700), os.Chown(path, 1, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), own)
			must(t, plant(t, path))
			if _, err := openOwn(path); err == nil {
				t.Error("it is taken")
			}
		})
	}
}

func TestAFolderInTheDataDirectoryIsRefused(t *testing.T) {
	data := t.TempDir()
	inner := filepath.Join(data, "inner")
	must(t, os.Mkdir(inner, 0o700))
	for _, folder := range []string{data, inner} {
		if outsideTheVolume(folder, data) == nil {
			t.Errorf("%s is taken", folder)
		}
	}
}
