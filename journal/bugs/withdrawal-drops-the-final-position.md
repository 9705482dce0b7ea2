# withdrawal-drops-the-final-position: a final position went with the last candidacy

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** Two nodes withdrew and closed. The standby was started first, and led without 51 writes.

**Cause.** Only a record with a quorum or a bound outlasted its nodes.

**Fix.** A record that would keep some replica from winning stays when its last entry goes. It counts towards the share of the node that left last.

**Cost.** Such a shard stays listed until it is retired, and a new database under its name needs an accepted loss. It needs version 11.

**Test.** `TestAFinalPositionOutlastsEveryCandidacy` in `internal/core/placement`.

**Kin.** A node that did not stand could acquire a shard past its final position, if no candidate was live. It is refused while the shard has a candidacy, even a kept one. `TestANodeThatGivesNoPositionDoesNotPassAFinalOne` shows that.
