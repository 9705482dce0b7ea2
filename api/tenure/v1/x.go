package tenurev1

import (
	"os"
	"strings"
)

// These choose what gives way to leases on a full link. They are an experiment: see journal/real-machines.md.
var XHold, XPulse, XPace = x("hold"), x("pulse"), x("pace")

func x(name string) bool { return strings.Contains(os.Getenv("X"), name) }
