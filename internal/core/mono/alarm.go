package mono

// An Alarm gathers the times at which the parts of some deciding code want to run again, and keeps the
// earliest.
type Alarm struct{ at Instant }

// Clear forgets every time that has been asked for.
func (a *Alarm) Clear() { a.at = Never }

// Set asks to be woken at t, or earlier.
func (a *Alarm) Set(t Instant) { a.at = min(a.at, t) }

// At is the earliest time asked for since Clear.
func (a *Alarm) At() Instant { return a.at }

// Due reports whether t has come, and otherwise asks to be woken when it does.
func (a *Alarm) Due(now, t Instant) bool {
	if t > now {
		a.Set(t)
	}
	return t <= now
}
