# certs-overwrites-keys: a bare `tenure certs` replaced the keys in use

**Fixed.** Found by a model that tested e5991674.

**How it showed.** With the authority moved somewhere safe, `tenure certs` made a new one, and replaced the servers', the operator's and the reader's keys. It exited with 0.

**Cause.** Only the authority's key was looked for.

**Fix.** A new authority is refused if any folder beside its own has a key or a certificate. The message says to put the old one back. To make the bare command print its help would have left `certs init` doing the same harm.

**Test.** `TestANewAuthorityReplacesNoKey` in `verify/e2e`.

**Cost.** None was found.
