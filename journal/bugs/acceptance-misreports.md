# acceptance-misreports: `accept-loss` passed for complete when it was not

**Fixed.** A model that tested `f76ffb45` found the first case in 2 runs of 2, and the second by reading. Both came when a loss that only a server shows became acceptable.

| how it showed | cause | fix |
|---|---|---|
| At version 8 the command succeeded, and the status went on advising it | At that version it raises only the tokens, and the other history's server stays out | The status and the command say to empty that server, and then to upgrade |
| The command could report an acceptance that the leader had not made | The leader does nothing if that server has fallen silent since the status was read | The command fails unless bars were lifted or the revision leapt |

To refuse the command at version 8, as before, would let tokens repeat. To do more there would change what an old entry means. So etcd's revisions can still repeat until the upgrade.

**Tests.** `loss_test.go` in `internal/cli`.
