# conn-loses-the-cluster: a Conn stayed with a removed server, or stopped following once its leader had died

**Fixed.** A `Conn` now searches whenever its leader stops answering as one, and asks its source before it settles for a leaderless member twice. Found by a reviewer of `e249da6`.

It showed in two ways. A server that hung through a full replacement woke as a member with no leader, and every `Conn` that knew it failed for as long as it ran,
though its discovery source was right. And a `Conn` that made no call after its leader had died heard of no later reshape.

The search returned any member before it asked the source, and the loop that followed reshapes asked only the last leader. That loop now runs the search itself,
beginning with the leader, so in good health it is still one call a second. The first search that finds no leader settles for a member at once, since its refusal
has the hint. The next one hears the source out first, however slow that is.

`TestAConnAsksItsSourceThoughALeftoverAnswers` and `TestAnIdleConnFollowsTheClusterOnceItsLeaderHasDied` show it.

It cost this: while there is no leader, each `Conn` that has been used asks every server, and its source, about once a second even if it is idle.
