# yaml-drops-a-negation: a hook in a configuration file lost its `!`

**Fixed.** Found by a model that tested e5991674.

**How it showed.** With `check: ! test -e standby.signal`, a healthy primary was demoted four times in 8 s, and a follower kept the lease.

**Cause.** To YAML the `!` is a tag. The parser drops a bare one without a trace, so a look at the node's tag would not have found it.

**Fix.** The file's own text is read at the value's position, and a value that begins so is refused, with the advice to quote it.

**Test.** `TestAFileCannotDropAHooksNegation` in `internal/cli`.

**Cost.** None was found.
