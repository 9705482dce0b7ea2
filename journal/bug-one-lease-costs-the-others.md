# one-lease-costs-the-others: revoking or releasing one lease can hold up its node's other renewals

**Open.** A node's other leases lapse, in three cases. None gives a wrong answer.

| when | cause |
|---|---|
| a lease is revoked, and a round trip is over half of the usable time | heartbeats keep nothing meanwhile, and the client names its other tokens only once an answer has said so. The first renewal takes two round trips |
| a lease is revoked, and disks are slow | every renewal of the node waits for the revocation to commit (`Office.inFlux`) |
| a lease is released or revoked in a new leader's interim | no heartbeat that asks to keep all is answered, even for the tokens that it names (`Interim.heartbeat`) |

**What has been tried.** The client now names its tokens beside each heartbeat once one has kept nothing, so only the first renewal takes two round trips. That is not enough.
Rough trials passed with a leader that keeps the rest and lists the revoked tokens as stale, that holds back only what names a token being revoked, and that answers in the interim with `kept` false. The first needs the client to remember those
tokens for grants that are on their way, which bears on safety and was not built.

**Test.** `TestRevokingOneLeaseCostsANodeNoOther` in `verify/sim/world` shows the first two cases.
