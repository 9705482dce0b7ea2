# narrowed-watch-is-not-told: a plain watch went on, and lacked changes, after its certificate was narrowed

**Fixed for every watcher that sends `within`, as the Go client does.** Found by models that tested the fix of [fenced-router-keeps-old-holders](bug-fenced-router-keeps-old-holders.md).

**How it showed.** `tenure lease watch --prefix kv/` went on when its certificate was renewed for `kv/a/`, and never heard of `kv/b/1` again.

**The cause.** An empty `within` meant both that the last stream was not narrowed, and that the watcher does not say.

**The fix.** The field has presence. The Go client sends it once it has read a stream, and hands it to its caller with each message.

`lease watch --after` cannot know what an earlier run was given. So it fails unless its certificate gives all of its `--prefix` (`TestATeamWorksWithinItsPrefix` in `verify/e2e`). With no `--prefix` it is resumed as before, since teams' scripts rely on that.

**What is open.** A plain watch that does not say is resumed for whatever its certificate now gives. To refuse it was tried, and kept every team's older program from resuming at all. Its first message does name the prefix. `TestAWatchThatSendsNoWithinIsToldThatItIsNarrowed` in `internal/server/watch` shows it, and is expected to fail.

**The tests.** `TestAPlainWatchResumesUnderATeamsCertificate` in `internal/server/watch`, and `TestAWatchEndsWhenItsReachIsNarrowed` in `client`. The fix costs two bytes in a request.
