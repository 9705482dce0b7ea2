# prefix-is-split-at-a-comma: a prefix with a comma became two wider ones

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A certificate that was issued with `--prefix '/c,d/'` could write `/cats`.

**The cause.** The flag was split at commas, and trimmed. A configuration file's list was also joined with commas, and split again.

**The fix.** A prefix is taken whole, from a flag, a variable or a file. The items of a file's list are never split, for any flag. Of the other lists, shards were taken whole already, and an address or a host cannot have a comma.
Lists of nodes' and servers' names are still split, as the manual says. So `certs issue` cannot name a node that has a comma.

**The test.** `TestAPrefixIsWhatWasTyped` in `verify/e2e`.

**The cost.** `--prefix a/,b/` is now one prefix. The flag must be repeated.
