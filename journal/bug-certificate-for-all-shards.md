# certificate-for-all-shards: a certificate reached every shard though nobody had asked for that

**Fixed for `certs issue`, and open for `certs init`.** Found by a model that read the pages of e5991674.

**The cause.** `certs issue` with no `--prefix` only warned, until the authority had once been given `--prefix` or `--all-shards`. A file beside the authority recorded that.

**The fix.** A new node or reader always needs one of the two flags, and the file is gone. A renewal keeps its prefixes, as before.

**What is open.** `certs init` with neither flag still makes its reader, and any `--nodes`, for all shards. It warns if there are nodes. The reader is for monitoring, which needs all shards.
To refuse `--nodes` is one line, but it would break scripts that found a cluster in that way, at the one moment when no other team can exist.

**The tests.** `TestIssuingCertificatesForTeams`, and the marked `TestInitGivesNoNodeAllShardsUnasked`, in `verify/e2e`.

**The cost.** A script that issues with neither flag must add one.
