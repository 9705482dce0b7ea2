# handover-replaces-a-later-run: a reshape put an earlier run back over the note of a snapshot

**Open.** Found by a tester who had not written the code. It came with [the handover](bug-down-during-a-reshape.md).

**How it shows.** b dies, and a snapshot of its volume is started, is noted by c, and is paused during a reshape. It then catches up from a while it is cut off from c, and acknowledges a write. Later b is started on its first machine,
c bears it out, and the write is lost. Two nodes hold one token.

**Cause.** The handover gives c the run that most old voters knew, over its note of the later one. The snapshot goes on counting c among its noters.

**Test.** `TestASnapshotCountsNoNoteThatAHandoverMayHaveReplaced` in `internal/core/replica` is expected to fail.
