# vouch-for-a-link: `vouch` said to delete the original, of which only a symbolic link had been copied

**Fixed.** Found by a tester who had not written the code, by reading.

**How it showed.** The data directory, or a part of it, is a link to another volume. `cp -a`, as the page has it, copies the link. `vouch` read the original through that, found it whole, and said to delete it.

**Fix.** It refuses a directory that is a link, or has one in it. That missed a link in a *parent* folder, and a bind mount, as a tester who attacked the fix pointed out. So it also refuses a directory whose identity
is the very file that was last sealed (`checkIsCopy`), by whatever path it is reached. Such a directory starts with no vouching.

**Tests.** `TestNobodyIsToldToDeleteAnOriginalOfWhichOnlyALinkWasCopied` and `TestNobodyIsToldToDeleteAnOriginalThatIsReachedByAnotherPath` in `verify/e2e`.

**Cost.** A true copy that is itself a link must be named by its own path. `vouch` now fails, and says that it is not needed, after a rename, on a copy of the block device, and when it is run twice.
It cannot notice a second path to a directory that is itself a copy and has yet to be vouched for.

**Wrong guess.** That a bind mount could not be refused because a renamed directory looks the same. Both can be.
