# narrowed-watch-is-not-told: a plain watch went on, and lacked changes, after its certificate was narrowed

**Fixed.** Found by models that tested the fix of [fenced-router-keeps-old-holders](fenced-router-keeps-old-holders.md).

**How it showed.** `tenure lease watch --prefix kv/` went on when its certificate was renewed for `kv/a/`, and never heard of `kv/b/1` again.

**The cause.** An empty `within` meant both that the last stream was not narrowed, and that the watcher does not say.

**The fix.** The field has presence. The Go client sends it once it has read a stream, and hands it to its caller with each message.

That left out every watcher that resumes without a `within`, and every list, watch and router that opened with a prefix wider than its certificate. Those took the shards that they could not see for vacant.
So a prefix that is named is now served whole, or refused. An empty prefix asks for the certificate's own, as the manual always said, and the commands say which that is. It resumes only with a `within`.

**What else was weighed.** To refuse an empty prefix too would stop every team's routers and `lease watch` of the last release, which get a whole list and are told its prefix. etcd's ranges and watches were refused already, and never narrowed.

**The tests.** `TestANarrowedWatchResumesOnlyIfItSaysThatItHadThatPrefix` in `internal/server/watch`, `TestATeamWorksWithinItsPrefix` in `verify/e2e`, and `TestAWatchEndsWhenItsReachIsNarrowed` in `client`.
