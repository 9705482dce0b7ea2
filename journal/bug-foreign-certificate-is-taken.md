# foreign-certificate-is-taken: a server took up another authority's certificate, and nobody could reach it

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The leader was given the three files of another cluster's server. It logged that it had reloaded them, stayed leader, and served no command.

**Cause.** A replacement was checked only against the `ca.crt` that came with it.

**Fix.** A member passes over files unless the authorities in use vouch for the new certificate, or the new `ca.crt` vouches for the one in use. Every step of a rotation does one or the other. Once its own has expired it takes any.

**Other ways.** I first applied the rule to every server. But a spare, like a node, reads its files only when it makes a connection, so it could sleep through a whole rotation and then refuse the result. A member reads them each second.

**Test.** `TestAServerWithPeersTakesAnotherAuthoritysFilesOnlyIfTheyTrustTheOneInUse` in `internal/certs`, and `TestALeaderThatIsMissedWhenTheAuthorityIsReplacedGivesWay` in `verify/e2e`.

**Cost.** To change the authority in one step now takes a restart of each member.
