# Reports that have not been traced

Models that tested 41cb1156 saw each of these. None has a known cause or a test.

## Flagged by a checker of clients' records

There were three runs of about 100 s, with no control.

- A shard stayed vacant for 6.6 to 12.8 s beside a sound majority, in every run. The guess is that the rig gave a random position at each reading.

That checker also flagged replicas that won though they were behind, in 43 cases. A model that tested 671975ec traced those to the rig. It had moved vacant shards without giving `accept_loss`, which accepts the loss, and the further replica's position never moved, so it stayed doubted.

## The simulator

At 41cb1156, one seed of 10001 to 20000 failed: 19586. After every server had lost power, and three of ten had returned, the nodes were not all served again within 6 s. That fails the lane `sim` of `make release-check`. A change to the core changes what a seed plays, so replay it at that commit.
