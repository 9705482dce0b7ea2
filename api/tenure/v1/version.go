package tenurev1

import (
	"cmp"
	"fmt"
)

// VersionHeader carries Call.needs_version for a unary call.
const VersionHeader = "tenure-version"

// unmarked is the version of a configuration that names none.
const unmarked = 8

// VersionInForce is the cluster's version as of this configuration.
func (c *Configuration) VersionInForce() uint32 { return cmp.Or(c.GetVersion(), unmarked) }

// Knows reports whether the build can serve in a cluster at that version.
func (b *Build) Knows(version uint32) bool {
	return b.GetOldest() <= version && version <= b.GetNewest()
}

// Meets reports whether two builds have a version in common.
func (b *Build) Meets(other *Build) bool {
	return max(b.GetOldest(), other.GetOldest(), 1) <= min(b.GetNewest(), other.GetNewest())
}

// Versions puts into words what the build knows.
func (b *Build) Versions() string {
	switch {
	case b == nil:
		return fmt.Sprint("versions before ", unmarked)
	case b.Oldest == b.Newest:
		return fmt.Sprint("version ", b.Newest)
	}
	return fmt.Sprintf("versions %d to %d", b.Oldest, b.Newest)
}

// NewestVersion returns the newest that any member's build knows, and how many do.
func (s *StatusResponse) NewestVersion() (version uint32, knownBy int) {
	version = s.Version
	for _, p := range s.Progress {
		version = max(version, p.Build.GetNewest())
	}
	for _, p := range s.Progress {
		if p.Build.Knows(version) {
			knownBy++
		}
	}
	return version, knownBy
}

func (r *UpgradeRequest) validate() *Refusal {
	if r.GetVersion() == 0 {
		return Refuse(Reason_INVALID, "an upgrade names its version; the status shows which the servers know")
	}
	return nil
}
