# rebound-name: a web page could call a server in plain text on loopback

**Fixed.** Such a server refuses a browser's call that names any host but its own, `localhost` or an IP address. A reviewer of `e249da6` suspected it.

**How it showed.** By reading. A site that points its own name at 127.0.0.1 is, to the browser, of the same origin as `tenure dev`, so the check against other sites' forms let its calls through. We sent the headers that a browser
would, and the call was answered. We did not try a real browser.

**The cause.** Plain text counts on loopback to keep other machines out, and nothing looked at `Host`.

**The test.** `TestAPageFromAnotherSiteCannotCallAServerInPlainText`.

**The cost.** The status page of such a server must be opened by one of those names. Scripts send no `Origin`, and are not affected. Nor is a GET, so such a page can still read the metrics and a profile.
