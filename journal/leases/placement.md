# Ask for positions when a shard falls vacant

## The problem

A vacant shard should go to the live candidate that is furthest ahead. The first design had nodes report their
positions as they changed, kept those in the leader's memory, and had a new leader ask again.

Working through a failover showed two faults. A position reported before the old holder stopped can miss its
last writes, so the "furthest" replica may not be: the one case that the rule exists for. And 360,000 positions
would be sent again after every election, when the servers are busiest, and steadily in between, although
almost none is ever used.

## The options

| | cost in good health | cost at a vacancy | position is from |
|---|---|---|---|
| report continually | 360,000 positions for each period | none | up to a period before the holder stopped |
| canvass at the vacancy | nothing | one round trip to each candidate | after the holder stopped |

We canvass. Only the canvass was built; the choice was one of correctness, not of speed. A planned move names its
successor and skips the canvass.

## Details that turned out to matter

- A shard's first candidate waits 150 ms for the others. Otherwise whichever node starts first takes all its shards.
- Open invitations count as load. Otherwise a thousand shards that fall vacant together all see the same idle node.
- A node that has just released a shard ranks last for it, whatever its position. It is usually the furthest ahead,
  and would get the shard straight back. That lost writes, and [choosing.md](choosing.md) replaces it.
- A node that is not invited is refused (`RESERVED`) while the shard has a live candidate, or the choice would
  mean nothing.
- A fleet's worth of vacancies at once needed a design of its own: [mass-grants.md](mass-grants.md), and then [pacing.md](pacing.md).
