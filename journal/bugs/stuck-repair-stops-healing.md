# stuck-repair-stops-healing: a repair that could not end kept a dead voter from being replaced

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** One voter of five was dead, and another came back empty on a disk that then hung. A named spare was ready, and was not used in 90 s.

**Cause.** A healing waits for any change in flight, and a repair gave up only a stand-in that was silent, or that kept another waiting.

**Fix.** A repair is cancelled once each of its stand-ins has been idle for a minute, or ready for as long to no effect, and a healing could then begin. The dead voter may be the one under repair.
We did not limit every repair's time. With no spare to take, that would only have the same stand-in begin again. The cost is that a healing can come a minute late.

**Test.** `TestARepairThatGetsNowhereGivesWayToASpare` in `verify/sim/world`.
