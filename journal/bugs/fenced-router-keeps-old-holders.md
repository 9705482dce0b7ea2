# fenced-router-keeps-old-holders: a router named a former holder, and said that it was current

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A router's certificate was narrowed. It resumed its watch, heard no more of the other shards, and kept their old holders.

**Cause.** The server narrowed the prefix without saying so.

**Fix.** A watch is told the prefix that it is served, and gives that when it resumes. If it differs, the router lists again.

**Test.** `TestARouterListsAgainJustWhenItsReachChanges` in `client`.

**Cost.** An older router whose certificate narrows its prefix must list again whenever it reconnects, unless it asks for just that prefix.

**Wrong step.** At first a plain watch was refused too, unless it gave the prefix. A tester found that `lease watch --after` and older watchers then stopped under a team's certificate.
So a plain watch that gives none resumes as before, and is not told if it has been narrowed from all shards. `TestAPlainWatchResumesUnderATeamsCertificate` shows the first half.
