# rebound-name: a web page could call a server in plain text on loopback

**Fixed.** Such a server refuses a browser's call that names any host but its own, `localhost` or an IP address. A reviewer of `e249da6` suspected it.

**How it showed.** By reading. A site that points its own name at 127.0.0.1 is, to the browser, of the same origin as `tenure dev`, so the check against other sites' forms let its calls through. We sent the headers that a browser
would, and the call was answered. We did not try a real browser.

**The cause.** Plain text counts on loopback to keep other machines out, and nothing looked at `Host`.

**The test.** `TestAPageFromAnotherSiteCannotCallAServerInPlainText`.

**Reads were left open at first,** since the check looked only at requests with an `Origin`, and a browser sends none with such a GET. Now every request is checked, except a POST with no `Origin`, which no browser sends, and the probes.
`TestAPageFromAnotherSiteCannotReadAServerInPlainText` shows it. To go by `User-Agent` would not do, since a page can set that.

**The cost.** The status page, the metrics and the profiles of such a server must be asked for by one of those names.
