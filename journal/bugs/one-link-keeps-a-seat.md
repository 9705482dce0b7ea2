# one-link-keeps-a-seat: a rebooted voter that reached only the leader never got its seat

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The two followers could not reach each other, and one rebooted. When the other died 15 s later, the two that were left served nothing.

**Cause.** A restarted server took part only once its disk had been confirmed by servers that meet every majority, which among three is both others. The leader seats only a server that takes part.

**Fix.** A run that has no seat also takes part on the word of a leader in office, after the half second in which the rest may speak. That is safe because the run counts for nothing until that leader has committed its seat without it.
The cost is that evidence which only an unreachable server has comes after the seat, and not before.

**Test.** The story `leader_alone_gives_a_seat`, with the planted bug `seat-needs-every-link`.
