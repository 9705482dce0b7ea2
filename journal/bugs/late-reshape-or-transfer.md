# late-reshape-or-transfer: a delayed reshape or transfer undid a later call that had found nothing to do

**Fixed.** It was part of [late-orders-remain](late-orders-remain.md), which a model found by testing. The model that fixed it found the last two cases by reading.

| how it showed | cause | fix |
|---|---|---|
| A reshape began after `cluster cancel` had said that nothing was in flight | The command only read the status, and the leader logged no such cancel | The command sends a cancel that names no real change. Any cancel that finds none is logged, and outdates reshapes |
| Leadership moved after a later transfer to the sitting leader had succeeded | A transfer was dated only by its term, which that leaves alone | It has an `if_none_since` too. The sitting leader moves the revision on, and refuses older transfers |
| The same, when the first transfer had arrived and was waiting for a paused voter | The second was answered at once, and the first was tried again | The second waits for that attempt to end, and the first makes no other. That was [not enough](transfer-outlives-a-newer.md) |
| A reshape that was dated in the last phase of a change undid one that had joined that change | A change ends under the number that it has then | A reshape that joins in that phase is logged |

The leader keeps the transfer's date in memory, since `if_term` covers other terms. So no entry has a new field.

| other ways | why not |
|---|---|
| A transfer to the sitting leader begins a new term | It needs no new field, but costs an election, which that leader might lose |
| The command cancels the number that the next change would have | A late copy would cancel somebody's later reshape |

**Tests.** `orders_test.go` in `verify/sim/world`, and `TestACancelThatFindsNothingStopsAReshapeThatIsOnItsWay` in `verify/e2e`. The expected failure gave both its transfers only `if_term`, and now gives them the dates that a `Conn` does.
With the term alone, the late one is the same bytes as an honest transfer that follows the other, which must succeed.

**Cost.** Each of those calls takes a commit. A caller must send the dates, so a transfer by an older program is guarded only by its term. The cancel is logged only from version 9.
