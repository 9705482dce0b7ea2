# What kind a call is

## The problem

A call's class, its weight, whether it is logged, who may make it and whether it may be sent again were each decided by a list
of call names, in five packages. A new call had to be added to every list, and nothing failed if it was not. Two of the lists
were both named `repeatable`, and disagreed:

| | the relay's | the client's `Conn` |
|---|---|---|
| with a request id; a release | yes | yes |
| an acquire with no id; a move; a drain | no | yes |

## The disagreement

It looked like a bug in one of them, and was two ideas under one name.

A move says how things should be, so a second copy straight after the first changes nothing. That is *idempotent*, as in HTTP,
and it is why `tenure lease move` can carry on through an election. But a late copy undoes whatever came between: it moves back a
shard that somebody has since moved on. A caller may take that risk for its own call.

A relay may not. Its caller sent one call, and two effects cannot be put in any order as one. The relay needs *at most once*:
the state recognizes a second copy, however late.

| option | |
|---|---|
| give the relay the client's rule | wrong. It is now the planted bug `relay-repeats-a-move`, which the simulator found at seed 65 |
| give the client the relay's rule | an operator's command would fail whenever an election left it in doubt, and the operator would repeat it by hand, at the same risk. Not built |
| **name both, in one column** | no behaviour changes, and each reader says which it needs |

## The table

It is `Call.Kind` in `api/tenure/v1/kind.go`: a type switch with one row for each call. A map or options in the `.proto` files
would have been data in a stricter sense, but a weight depends on the request's size and a repeat on its id, so most rows would have
held functions. Neither was built. Tests walk the `.proto`'s list of requests, and fail for one that has no row or whose row
contradicts itself. The traces of 300 simulated seeds were the same before and after.

What a call *does* stays where it is done, in `Validate`, the lease table and the leader.

## Whether a view is news

This too was written twice. The simulator sent a node a new view when only the term had changed, and the server did not.

The simulator was right. A node takes a leader for deposed if another server has told it of a later term. So when the same leader
was elected again, and the standby later sent a view for any other reason, the node took a healthy leader for a deposed one for as long as it led. In
the holder's scripted world it then sent a renewal to its standby after 20 ms of silence, instead of 52 ms. No answer was wrong, but
the simulator had been testing a better server than the real one.

Both now ask `replica.NewsIn`. It compares whole views, so a new field is news without anybody's remembering to say so.
