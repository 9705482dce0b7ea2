# Reports that have not been traced

Models that tested 41cb1156 saw each of these. None has a known cause or a test.

## Flagged by a checker of clients' records

There were three runs of about 100 s, with no control.

- A replica that was behind won in 11 of 224 cases in one run, 32 of 318 in another, and none in the third. The further replica was healthy, and had given its position. The guess is that the rig's positions never move, so that after a move the further replica passes for a former primary. If no move came first, it is a loss.
- A shard stayed vacant for 6.6 to 12.8 s beside a sound majority, in every run. The guess is that the rig gave a random position at each reading.

## The simulator

At 41cb1156, one seed of 10001 to 20000 failed: 19586. After every server had lost power, and three of ten had returned, the nodes were not all served again within 6 s. That fails the lane `sim` of `make release-check`. A change to the core changes what a seed plays, so replay it at that commit.
