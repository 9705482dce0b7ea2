# router-stays-old-after-a-shared-suspend: a router's table stayed old after it had slept together with a server of format 8

**Fixed.** A model that tested daf20175, the fix of [router-sleeps-through-its-age](router-sleeps-through-its-age.md), suspected it. With today's servers its script passes: the age falls from an hour to 0.1 s. It was shown only against a stand-in for an older server.

**The cause.** A server's clock stands still in a suspend, and the router's now does not. So all later news seemed an hour late, and a server of format 8 cannot be asked for its clock.

**The fix** (`postmarks.lost`). After a suspend such a stream is given up. The next is dated from its own beginning.

**The test** is `TestARouterIsCurrentAgainAfterItsServerHasSleptWithIt`. **The cost** is one new stream for each suspend.
