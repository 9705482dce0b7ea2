# swap-demotes-patroni: replacing all the servers demoted a healthy primary

**Fixed.** Found by a model that tested e5991674.

All three servers were replaced and the name was changed. When the old machines were shut down 15 s later, the primary demoted itself.

**The cause.** Patroni keeps a name's addresses for minutes. With one URL it makes three tries before it looks again, and each waited for three dead addresses, which is more than `retry_timeout`.

**The fix.** The set-up of [one-name-demotes-patroni](one-name-demotes-patroni.md). With a name for each voter, which its server advertises, Patroni tries each dead address once, which takes at most two thirds of `retry_timeout`, and then looks the names up again.
If they advertised addresses, it would go through the dead servers a second time for a member list. `use_proxies` also prevents that, but [has a fault of its own](first-name-down-no-patroni.md). To ask for a wait of ten minutes would have rested on a time, and not helped when servers are lost.

**The test.** `make failover FLAGS=patroni-swap`, which `make compat` runs.

**The cost.** Three names are changed in a swap, and not one.
