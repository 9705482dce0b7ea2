package volume

// ID is zero, since only Linux shows the ids of volumes.
func ID(string) uint64 { return 0 }

// IDOrPlace is zero too.
func IDOrPlace(string) uint64 { return 0 }

// IsOverlay is false, since only Linux has overlays.
func IsOverlay(string) bool { return false }
