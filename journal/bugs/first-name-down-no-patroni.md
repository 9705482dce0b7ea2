# first-name-down-no-patroni: with one server of three down, Patroni could not start

**Fixed.** Found by a model that tested the fix of [swap-demotes-patroni](swap-demotes-patroni.md), which had brought it in.

The server of the first name in `hosts` was stopped. `patronictl` crashed, and so did a Patroni that was restarted, 15 times in 45 s, with PostgreSQL down throughout.

**The cause.** The page asked for `use_proxies`. With that, Patroni 3.0.2 asks only the first name for its version as it starts, and does not catch the error.

**The fix.** The page drops `use_proxies`, and has each server advertise its voter's name. The member list is then the same three names through any swap, which is what the setting was for.
A first name with every voter's address would have covered a stopped server but not a frozen one, and was not tried.

**The test.** `make failover FLAGS='patroni-sick --last cut-off'` runs `patronictl` while the first server is frozen. `make compat` runs it.

**The cost.** One more flag on each server. After it has changed servers Patroni reads the member list again, and may wait once more for the sick one, as on etcd.
