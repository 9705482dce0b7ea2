package tenurev1

import "time"

// NewCredit returns nil for a window and a gap of zero, which limit nothing.
func NewCredit(window int, gap time.Duration) *Credit {
	if window == 0 && gap == 0 {
		return nil
	}
	return &Credit{Window: uint32(window), GapMs: uint32(gap.Milliseconds())}
}

// MaxGap and MaxHold are the most that a caller need obey. A node refuses a call that it has kept for a second.
const MaxGap, MaxHold = 500 * time.Millisecond, 900 * time.Millisecond

// WholeGap is the gap as the server gave it: Gap and Hold together.
func (c *Credit) WholeGap() time.Duration {
	return min(time.Duration(c.GetGapMs())*time.Millisecond, MaxGap+MaxHold)
}

// Gap is how long to leave between messages.
func (c *Credit) Gap() time.Duration { return min(c.WholeGap(), MaxGap) }

// Hold is how long a read or a write waits for a heartbeat to take it along. Only a server whose link stays full asks for that.
// A gap saves it little, since most of its packets are of callers that seldom call.
func (c *Credit) Hold() time.Duration { return c.WholeGap() - c.Gap() }

// Allows reports whether another call may be added to open ones of that Weight.
func (c *Credit) Allows(open int) bool { return c.GetWindow() == 0 || open < int(c.Window) }

// Within returns the credit with its window narrowed to the given one, if that is a limit.
func (c *Credit) Within(window uint32) *Credit {
	if window == 0 || !c.Allows(int(window)) {
		return c
	}
	return NewCredit(int(window), c.WholeGap())
}
