# list-starves: a list never has its turn beside a crowd of routers that fill

**Fixed.** Found by reading, and shown on the simulated clock.

A page of a unary list is refused after it has waited 1.5 s for the budget, and its caller asks again. The turn that it had given up stayed at the head of its connection's line, and used up that connection's place in the round.
So where a round took over 1.5 s, dead turns gathered faster than they were passed over, and no page was served until the crowd had gone.

The budget now passes over all of a connection's dead turns at once, so a caller that asks again keeps its place. To take a turn out of the line when it is given up would send the caller to the back each time, and starve it too.

The test is `TestACallerThatGivesUpAndAsksAgainKeepsItsPlace`.
