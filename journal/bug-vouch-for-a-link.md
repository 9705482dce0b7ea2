# vouch-for-a-link: `vouch` said to delete the original, of which only a symbolic link had been copied

**Fixed.** Found by a tester who had not written the code, by reading.

**How it showed.** The data directory, or a part of it, is a link to another volume. `cp -a`, as the page has it, copies the link. `vouch` read the original through that, found it whole, and said to delete it.

**Fix.** It refuses a directory that is a link, or has one in it.

**Test.** `TestNobodyIsToldToDeleteAnOriginalOfWhichOnlyALinkWasCopied` in `verify/e2e`.

**Cost.** A true copy that is reached by a link must be named by its own path. A second path to the original itself, as by a bind mount, is not noticed: a renamed directory looks the same.
