# handover-replaces-a-later-run: a reshape put an earlier run back over the note of a snapshot

**Fixed.** Found by a tester who had not written the code. It came with [the handover](down-during-a-reshape.md).

**How it showed.** b dies, and a snapshot of its volume is started, is noted by c, and is paused during a reshape. It then catches up from a while it is cut off from c, and acknowledges a write. Later b is started on its first machine,
c bears it out, and the write is lost. Two nodes hold one token.

**Cause.** The handover gives c the run that most old voters knew, over its note of the later one. The snapshot goes on counting c among its noters.

**Fix.** A handover replaces no run that was noted after it began. And a server that is recovering counts a noter, or an answer to its census, only from the newest configuration that it knows.

**Tests.** `TestASnapshotCountsNoNoteThatAHandoverMayHaveReplaced` and `TestAHandoverReplacesNoLaterRun` in `internal/core/replica`. Nobody else has tried to break this fix.

**Cost.** A server that is recovering as the configuration changes asks once more.

**Wrong guess.** That it was enough to count the noters afresh. The census went on with an answer from before the change.
