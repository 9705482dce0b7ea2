# plain-text-everywhere: an empty `--listen` served plain text on every interface

**Fixed.** `tenure serve` refuses an empty `--listen` or `TENURE_LISTEN`, and says to give `HOST:PORT`. Found by a reviewer of `e249da6`.

**How it showed.** With `--listen ""`, as a shell variable that is not set gives, a server without certificates answered JSON on every interface, at random ports, though nobody had said `--insecure`.

**The cause.** The check for loopback skips empty addresses, because an empty `--raft-listen` or `--http-listen` follows `--listen`. Nothing said that `--listen` itself has nothing to follow, and to the kernel an empty address is every interface.

**The test.** `TestServeSaysWhyItCannotStart` in `verify/e2e`.

**The cost.** None.
