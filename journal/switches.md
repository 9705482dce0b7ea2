# Small switches that are off by default

Each switch that is off by default says in the code what it gains, why it is off and when to turn it on. Most name the entry of the decision that made them. These had none.
**They were settled by argument, and none of their gains was measured.** The rule was that the default must be right for somebody who has not read about the switch.

| switch | what the other default would have done |
|---|---|
| `--no-wait` | A script that switches a machine off once the command has succeeded would do so too soon. [A drain that returned early](bug-drain-succeeds-too-early.md) shows the harm |
| `--insecure` | Whoever reached a port could do anything. [The refusal was once missed](bug-plain-text-everywhere.md) |
| a restore's leave to go on without asking | An old cluster that still ran would grant the same shards as [the restored one](restores.md) |
| `etcd import --overwrite` | An import that was run twice would replace the leader key of a client that had already [moved](compatibility.md) |
| `lease get --must-exist` | A shard that nobody has acquired yet would be an error, though the API calls it vacant |
| `Coroner.SkipDialer` | A coroner that could not reach the servers would be found out only after the crash; see [safe defaults](safe-defaults.md) |
| `Tuning.RenewBatch` | Every node would send more messages than it needs, as only a workload prescribes |
| `Linger` | Every reshape would be slower, for the sake of [faults that are aimed at a phase](faults.md) |
| `campaign --storms` | A campaign would be void on a small machine. It draws [mass grants](mass-grants.md) and [squeezes](squeezes.md) |
| `TENURE_KNOWN` | CI would spend minutes on showing bugs that are known |
| the tag `acceptance` | `go test ./...` would need root, PostgreSQL and a browser |

Filters, forms of output and other verbs, such as `--prefix`, `--json`, `--dry-run` and `--undo`, trade nothing away. Their help is all that they have.
