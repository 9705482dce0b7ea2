# Packages, probes, backups and the Python client

**Problem.** A model that tried Tenure as a new user could not `go install` it, found no package or manifest, and could not probe a server without a certificate. The Python client was 147 lines to copy
from a page. It lost its leases after a swap under TLS, and retried `FORBIDDEN` for ever. All figures below are single runs on a shared machine.

## Packaging

`tools/install.sh` is the one list of files, and the archives and the `.deb` are made from what it lays out. `dpkg-deb` builds the package. nfpm would have made an RPM too, but CI would have compiled it on every run; it was not tried.
The package restarts nothing, because an unattended upgrade would otherwise restart every server at once.

`make rename` has to generate the protobuf code again, since each descriptor has the module's path after its length. `verify/packaging/run.sh` renames twice, and installs in three ways. It took 167 s, so it is left to the release check.

## Probes

| option | verdict |
|---|---|
| a fourth port, in plain text | one more address to configure and guard |
| a command that the kubelet runs, as `4ef5ed0` also had | a process of 50 MB every two seconds |
| the HTTP port asks for a certificate, and does without one for two paths | chosen |

Only the last was built. A caller with no certificate gets a mux of its own, so no later handler can be opened to it by mistake. It is never greeted, and so stays in the ledger as a handshake.

`/readyz` speaks for one server. Making it say no everywhere while any voter is down would fit "the next may be stopped" more closely, but whatever chooses servers by it would then find none in a cluster that serves.
`tenure health --strict` answers for the cluster. Kubernetes 1.34's own controller began a rolling update beside an unready pod, so the manifests have five servers.

## The age of a backup

The server could note when it has sent one, but a small backup fits in a socket's buffer, so it would count one that then met a full disk. A file for node_exporter would not work from a CronJob.
So the command tells the servers once the file is verified. They keep that only in memory, and the alert looks back a day.

`--keep` goes by the cluster's id. Otherwise an empty cluster, founded by mistake after a disaster, would push out the good backups in two days.

## Python

The package is `tenure_client`, since a package named `tenure` would hide the `tenure.v1` that protoc generates. The loss after a swap came from checking host names, so it checks the server's role, as Go does.
It keeps its connections, where the page made a handshake for every heartbeat.

| shards | the page: until all are led; `token()` | the package |
|--:|---|---|
| 1 | 0.56 s; 4.7 µs | 0.53 s; 0.9 µs |
| 4,000 | 0.59 s; 36 µs | 0.60 s; 1.6 µs |
| 30,000 | not run | 5.7 s; 1.7 µs |

**A wrong guess:** that the 5.7 s went on waiting for the heartbeat that fetches the next invitation. One at once after each accept gave 5.5 s, on five servers under TLS, and was taken out again. The cause is untraced.

## What people type

kong, go-humanize, go-str2duration, yaml, kongplete and x/text do the reading. go-humanize takes `1,5GiB` for 15, so a comma is refused.
Lists were first split at spaces too. With a default port that made two hosts of `"no port"`, so they are split only at commas.
The processes that `tenure hold` starts ignore the configuration file, or a mistake saved in it would keep the next watchdog from starting.
