//go:build !linux

package punctual

// Slacken does something only on Linux.
func Slacken() {}
