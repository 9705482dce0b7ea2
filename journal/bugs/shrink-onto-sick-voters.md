# shrink-onto-sick-voters: a change passed the point of no return though its new majority could store nothing

**Fixed.** Found by a tester who had not written the code. No data was lost.

**How it showed.** Two of five voters had hung logs, or heard nobody, while only renewals went on. `tenure cluster remove` of two others entered the joint configuration within 10 ms. Nothing could then commit or be cancelled, and with deaf
voters the leases lapsed. A change that was rightly waiting did the same at the next election. The dry run counted on a deaf voter, and the status could count three failures for it.

**Cause.** A voter kept up if it had no lag, and on a quiet log nobody has any. A removal has no newcomer, and so no probation in which the first step could be missed. A new leader knows of no lag at first.

**Fix.** Once a change is found ready, the leader proposes an empty entry, and enters only when a majority of each set has stored it (`reshaper.tried`). The dry run counts a member only if it takes part. The status counts as failed
the server with the most bad links first.

Another tester broke that with a wrong MTU, which an empty entry passes. A sound cluster could even be moved onto newcomers that lost large packets only among themselves. Such a link now counts as no link, and a majority of the new voters
must each reach a majority of them, whether they are newcomers or stay. That passed in the simulator, and failed four runs of ten on real servers, where such links also stall, and look well for a second each time that they return. So links have a
probation too. A third tester found that the voters that stay need it as well, since a restart of one let a waiting change through.
A fourth asked for a removal within a second of such a restart, when no change had been in flight to watch the links. So the probation now belongs to each link, at all times (`followers.unproved`).
A fifth hung a newcomer's disk during its probation, and it replaced a sound server. Every newcomer must now store the empty entry.

**Tests.** The story `shrink_onto_sick_voters`, with the planted bugs `entered-untried`, `entered-with-a-wrong-mtu`, `new-link-believed`, `newcomer-untried` and `restart-proves-a-link`; `TestARestartJustBeforeAShrinkHidesNoBadLink`; and `TestADryRunDoesNotCountOnAVoterThatAnswersButTakesNoPart`.

**Cost.** One more commit in each change, and a change waits while probes are a second late, and for 2 s after a link that it needs has come up. A hung log still shows in the status only once something is written, and a fault within a commit of the decision cannot be foreseen.

**Wrong guess.** That it was enough to have stored the change's first step. That may be hours old, if the change has waited for a newcomer.
