# guard-needs-its-first-directory: a `Guard` refused new tokens once the process's old working directory was removed

**Fixed.** The dots that begin a relative path are resolved once.

Found by a tester who had not written the code. A service opened `../data/token` from a release's directory, which was later cleaned away. The `Guard` [walks its path afresh](displaced-guard.md) at each new token,
by way of that directory's name, and so said that the file had been moved. No stale token was admitted. The working directory's name has no link in it, so `..` can be taken off it at once.

`TestAGuardOutlastsTheDirectoryThatItWasOpenedFrom` in `client` shows it. It costs nothing.
