# dev-lines-fail: two lines that `tenure dev` prints failed when they were pasted together

**Fixed.** The first starts a server in the background, and the second names it to `tenure cluster replace`, which said that no server answers there. Found by a reviewer of `e249da6`.

**Cause.** The leader asks a newcomer once, and this one was not yet listening.

**Fix.** `replace` and `add` first wait up to 5 s for their newcomers to answer, as `init` does for its founders. `reshape` does not, since it may rightly name a member that is down.

**Test.** `TestReplaceWaitsForANewcomerThatIsStarting` in `verify/e2e`.

**Cost.** A mistyped address, or one that only the servers can reach, takes 5 s longer.
