# foreign-certificate-is-taken: a server took up another authority's certificate, and nobody could reach it

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The leader was given the three files of another cluster's server. It logged that it had reloaded them, stayed leader, and served no command.

**Cause.** A replacement was checked only against the `ca.crt` that came with it.

**Fix.** A member passes over files unless the authorities in use vouch for the new certificate, or the new `ca.crt` vouches for the one in use. Every step of a rotation does one or the other. It takes them all the same once its own has expired, or once most servers hold back such files or refuse its old certificate. It learns that from its [probes](expired-server-stays-leader.md).

**Other ways.** I first applied the rule to every server. But a spare, like a node, reads its files only when it makes a connection, so it could sleep through a whole rotation and then refuse the result. I then took it that a member, which reads them each second, sees every step. Another model showed that it does not if the steps are scripted, or if it is frozen meanwhile: it kept the old authority until it restarted. Hence the appeal to the majority. To relent after some time would only have put the first bug off.

**Test.** `TestAServerWithPeersTakesAnotherAuthoritysFilesOnlyIfTheyTrustTheOneInUse` in `internal/network/certs`, and `TestALeaderThatIsMissedWhenTheAuthorityIsReplacedGivesWay` in `verify/e2e`.

**Cost.** A change of authority in one step takes about two seconds longer (`TestAnotherAuthorityIsTakenUpOnceMostServersHaveItsFiles`). Wrong files that are given to most servers are taken up, since that cannot be told from such a change.
