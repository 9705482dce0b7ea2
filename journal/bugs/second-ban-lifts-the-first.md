# second-ban-lifts-the-first: a second ban let a stolen key work again

**Fixed.** Found by a model that tested e5991674.

**How it showed.** An operator with an older copy of the certificates repeated `certs ban --older-than`. It succeeded, and the stolen key was admitted.

**Cause.** A ban replaced the last one, even if it was narrower.

**Fix.** Such a ban is refused.

**Test.** `TestABanSparesNothingThatAnEarlierBanWasToReplace` in `internal/core/state`.

**Cost.** It is in force from version 9.
