// Package plainfile replaces files in one step. A rename would replace a device, a pipe or a link as readily as a
// file, and whoever reads from that would get nothing.
package plainfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Resolve returns the name that a new file must be given to appear at path. It follows links, and refuses all but a
// plain file or a name that is free.
func Resolve(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // A link to a file that is yet to be made.
		target, err := os.Readlink(path)
		if err != nil {
			return "", err
		}
		if !filepath.IsAbs(target) {
			dir, err := filepath.EvalSymlinks(filepath.Dir(path))
			if err != nil {
				return "", err
			}
			target = filepath.Join(dir, target)
		}
		return Resolve(target)
	case err != nil:
		return "", err
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("%s is not a plain file; name one that is, or a new one", path)
	}
	return filepath.EvalSymlinks(path)
}

// Write leaves the old contents or all of the new, whether the machine fails or another process is writing too.
func Write(path string, data []byte, mode fs.FileMode) error {
	path, err := Resolve(path)
	if err != nil {
		return err
	}
	// Programs that watch a folder, as dnsmasq does, pass over a name that begins with a dot.
	next, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(next.Name())
	_, err = next.Write(data)
	if err := errors.Join(err, next.Chmod(mode), next.Sync(), next.Close()); err != nil {
		return err
	}
	return os.Rename(next.Name(), path)
}
