# vouch-for-a-broken-copy: `vouch` said to delete the original of a copy that could not start

**Fixed.** It reads the whole copy, and syncs it, before it seals it. Found by a reviewer of `e249da6`.

**How it showed.** With one file of the state cut short in each copy, the documented move of all servers left no cluster, and nothing for `recover`.

**The cause.** It read only the identity. Nor did it sync anything else, and `cp` does not, so a power cut after the original was deleted could take a copy that had been whole.

**The fix.** It makes every check that a start makes, through the same functions, and reads every entry of the log and every block of the state or the seed. Then it syncs every file and directory, and the names that lead to it.
It verifies the files that the manifest names and not those in the directory, since a crash leaves unfinished ones that do no harm.

**The tests** are `TestWhatIsVouchedForStartsAsItWas`, `TestNoVouchIsGivenForWhatAStartWouldSetAside` and `TestWhatIsVouchedForSurvivesAPowerCut`, which showed that the first version forgot the parents that `mkdir -p` makes.
The planted bugs are `vouched-unread` and `vouched-unsynced`.

**What it cost.** `vouch` takes as long as reading the directory. A directory that is damaged at its source can no longer be vouched for; started as a copy, it is set aside and repaired.
