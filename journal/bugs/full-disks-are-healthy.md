# full-disks-are-healthy: every put was refused, and neither the status nor any alert said so

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** With all disks at their reserve, 250 of 250 puts were refused while `health --strict` succeeded. With one there, it said that any server might be stopped, and stopping one stopped all puts.

**Cause.** The leader knew each server's room, and told only its log. Besides, `tenure health` and the alerts each had their own list of what is wrong.

**Fix.** The status names each disk that is at its reserve, and says when puts are refused. One function, `problems.In`, turns a status into problems. `tenure health` prints them and `tenure_problems` counts them, so whatever degrades a cluster also raises `TenureDegraded`. `TenureDisksFull` pages. A server with no room is unready while the others' room keeps puts going.

**Other ways.** To make every full server unready would have a load balancer drop them all, with the renewals and the deletes that they can still serve.

**Test.** `TestFullDisksAreAProblem` in `internal/core/replica`, and `deploy/alerts_test.yml`.

**Cost.** `TenureDegraded` repeats a more specific alert that has lasted 15 minutes.
