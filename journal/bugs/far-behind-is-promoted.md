# far-behind-is-promoted: a hiccup of the primary promoted a replica that was far behind

**Fixed.** [choosing.md](../leases/choosing.md) has the design, the other options and the costs.

**How it showed.** A primary at 1,000,000 failed its check for 2 s. Its replica at 5 was promoted, though the primary answered throughout.

**Cause.** A node that had just released ranked last at any position, and `hold` declined for a second after a release.

**Fix** (`placement/choice.go`, `failures.go`). Position comes first, and a releaser is last only among equals. `hold` no longer rests. A releaser that declines, as an older `hold` does, is asked again for 2 s.

**Tests.** In `TestTheRightReplicaIsChosenAfter` of `verify/sim`: `hiccup`, and `only-laggards-left` for `max_lag`.
