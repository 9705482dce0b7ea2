//go:build !linux

package reaper

import "context"

// Interpose does nothing, since only Linux has containers.
func Interpose(context.Context) error { return nil }
