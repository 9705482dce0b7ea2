# one-name-demotes-patroni: one sick server of three left PostgreSQL with no primary

**Open.** Only the manual was changed. A server that is cut off could close its port, but a frozen one cannot.

**Fixed.** Found by a model that tested e5991674.

Patroni was set up as the page said, with one DNS name for all the servers. The one that it used was cut off or frozen. The primary demoted itself after about 20 s, and nothing took over.

**The cause.** Patroni fails over between URLs. Within a name it takes the first address that accepts a connection.

**The fix.** The page gives Patroni one name for each voter, which its server advertises. A name passes to the server that replaces its voter.
Each server's own address also cures this, but fails in [a swap](swap-demotes-patroni.md). A cut-off server could close its port, but a frozen one cannot.

**The test.** `make failover FLAGS=patroni-sick`, which `make compat` runs.

**The cost.** A fleet that was set up with one name has to change its certificates and Patroni's section.
