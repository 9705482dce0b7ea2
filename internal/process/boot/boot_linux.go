// Package boot tells one boot of one machine from every other.
package boot

import (
	"os"
	"strings"
)

// ID is empty if the kernel does not say.
func ID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
