# later-name-server-wins: a quick second name server overruled a slow first one

**Fixed.** The cure for [slow-look-up](slow-look-up.md) brought it in, and no release had it.

**How it showed.** The first name server knew the servers' private addresses, and took 250 ms. The second answered at once with another address, as a public one does under a wildcard.
Every look-up took the second's answer. No command reached the cluster, and a server that restarted exited, since it could not listen there. `6f57596e` worked.

**The fix.** A later name server's answer is a guess. The system resolver's query goes on, for one guess of a name at a time, and a guess that it contradicts is not believed again.
A server cannot try twice to listen, so if a guess is none of its machine's addresses it waits for the system's answer.

Single runs of `tenure cluster status`, on real processes in a network namespace:

| the first name server takes | `6f57596e` | before the fix | after |
|---|---|---|---|
| 0.25 s | 0.3 s | fails | 0.9 s |
| 0.8 s | 0.8 s | fails | 3.1 s |

| option that was not built | why not |
|---|---|
| Say that all name servers must agree, as the manual did | A setup that worked would stop at its first slow answer |
| Give the first a longer start | Any fixed time can be passed, and a dead first server would cost it on every command |
| Never ask the later ones | Every command fails while the first is dead |

**What is left.** A process believes a wrong guess until the first name server has answered once. A dial checks whom it has reached, so that costs only time.
`tenure cluster publish --hosts-file` could write such an address, and with `--once` leave it there. It now takes no guess (`lookup.Sure`), and so waits 5 s or more for a dead first name server, as other programs do.

**Besides,** a failed write of `addresses.json` was not tried again until an address changed. It is now tried at the next answer.

**The tests** are `TestASlowNameServerOverrulesALaterOneThatDiffers`, `TestALaterNameServersGuessIsNotPublished` and `TestASaveThatFailedIsTriedAgain`.
