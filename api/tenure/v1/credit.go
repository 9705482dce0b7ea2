package tenurev1

import "time"

// NewCredit returns nil for a window and a gap of zero, which limit nothing.
func NewCredit(window int, gap time.Duration) *Credit {
	if window == 0 && gap == 0 {
		return nil
	}
	return &Credit{Window: uint32(window), GapMs: uint32(gap.Milliseconds())}
}

// MaxGap is the most that a caller need obey.
const MaxGap = 500 * time.Millisecond

// Gap is how long to leave between messages.
func (c *Credit) Gap() time.Duration {
	return min(time.Duration(c.GetGapMs())*time.Millisecond, MaxGap)
}

// Allows reports whether another call may be added to open ones of that Weight.
func (c *Credit) Allows(open int) bool { return c.GetWindow() == 0 || open < int(c.Window) }

// Within returns the credit with its window narrowed to the given one, if that is a limit.
func (c *Credit) Within(window uint32) *Credit {
	if window == 0 || !c.Allows(int(window)) {
		return c
	}
	return NewCredit(int(window), c.Gap())
}
