//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

func hinted(f vfs.File) vfs.File { return f }
