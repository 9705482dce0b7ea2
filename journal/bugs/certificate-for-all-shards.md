# certificate-for-all-shards: a certificate reached every shard though nobody had asked for that

**Open for certificates that were issued before the fix.**

**Fixed.** Found by a model that read the pages of e5991674.

**The cause.** A certificate with no prefix was for all shards, so to leave something out gave the widest right. `certs init` left it out of its reader and its `--nodes`, and so does any outside authority that has not been told of prefixes.

**The fix.** All shards is a URI of its own, `urn:tenure:all-shards`. `certs init` makes a reader or a node only if it is told their reach. From version 10 a server refuses an outside authority's certificate that has neither a prefix nor that URI.

| choice | what else was weighed |
|---|---|
| A URN | `tenure://all-shards` was the first thought. But older servers and nodes refuse any URI of that scheme which they do not know, so nobody could reissue before upgrading |
| Refuse from version 10, and not from the first restart | A restart cannot be refused, and `cluster upgrade` can. It asks each server who is connected with such a certificate, and names them |
| Keep the certificates that `tenure certs` made earlier | Those from `--all-shards` and those from a bare `certs init` are the same bytes. To refuse both would stop fleets that had asked. Their next renewal needs a flag, so they end with their lifetime |

**What is left.** A caller that is not connected during `cluster upgrade` is not named, and is refused when it next calls, with the URI to add. An upgrade over JSON does not ask the servers.

**The tests.** `TestNoCertificateIsIssuedForAllShardsUnasked` and `TestAnotherAuthoritysCertificateMustSayWhichShardsItIsFor` in `verify/e2e`.
