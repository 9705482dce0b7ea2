# certificate-cannot-be-banned: a certificate whose name had a space was served, and could not be banned

**Fixed.** Found by a model that tested e5991674.

**How it showed.** An operator's own authority issued `CN=Jane Doe`. Its ban was `INVALID`, and it went on making changes.

**The cause.** The handshake took any name, and a ban took only the names that Tenure itself issues.

**The fix.** Both ask `ValidCallerName`: up to 255 bytes of UTF-8 with no NUL. To refuse such certificates at the handshake would have been as safe, but would lock out people who use them today. `certs bans` quotes a name that is unprintable.

**The test.** `TestWhoeverIsServedCanBeBanned` in `internal/network/certs`.

**The cost.** A certificate with a longer name, or a NUL in it, is no longer served.
