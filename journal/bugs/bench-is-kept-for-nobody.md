# bench-is-kept-for-nobody: the only two voters waited 0.8 s for a third to come forward

**Fixed.** Found by the simulator, in one seed. No answer was wrong.

**How it showed.** A leader left office to answer a census, and its successor left as soon as it had committed its own removal. Both counted as failures, so one server's patience rose to 4 s.
Of the three voters two were up, and both had been accused before. They sat on the bench for a fifth of that patience, and service took over 2 s.

**Cause.** The bench gives a sound server time to come forward. It was kept even when every voter that was there had done so.

**Fix.** In that case a server backs the first in turn at once. Not to count those two resignations would have mended only this seed.

**Test.** `TestTheLimitsDoubleWhenSuccessorsDoNoBetterAndComeDownAgain` in `internal/core/replica/election`. It used to require the needless wait, and now requires the bench only while a voter has yet to come forward.

**Cost.** None that we know of.
