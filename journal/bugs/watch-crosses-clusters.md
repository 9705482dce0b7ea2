# watch-crosses-clusters: a watch was given another cluster's events

**Fixed.** Found by a model that tested e5991674.

A watch was opened at a newcomer. The reshape was cancelled, and that server helped to found another cluster. The watch stayed open, and got that cluster's events.

**The cause.** A door remembered its last configuration after its server had become a spare. On joining another cluster it forgot its session and its revision, but not its feed or its streams.

**The fix.** All that a door learns in a cluster is one value, a `stay`, which ends when the server's own view names another cluster or none. Watches and streams of keep-alives end with it.
A call is not sent again in the next stay, and an answer that arrives in it is dropped. To reset the feed as a third thing would have left those two cases.

**The test.** `TestAWatchEndsWhenItsServerCannotVouchForIt` in `internal/server/etcd`, and `TestEtcdsStreamsEndWhenTheirServerIsASpareAgain` in `verify/e2e`.

**The cost.** A newcomer whose reshape was cancelled no longer forwards.
