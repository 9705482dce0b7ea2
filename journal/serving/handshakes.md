# What a handshake costs

When a fleet that was switched off comes back, 4,000 nodes each make two mutual TLS connections in the same second or
two. So the cost of one handshake decides how soon they have all rejoined.

`BenchmarkHandshake` in `internal/network/certs` counts both ends and the sockets, on one core of a shared 32-core VM. Four runs each:

| certificates | key exchange | µs per handshake |
|---|---|---|
| ECDSA P-256 | X25519MLKEM768, Go's default | 1,004-1,018 |
| ECDSA P-256 | X25519 | 781-843 |
| ECDSA P-256 | P-256 | 785-828 |
| Ed25519 | X25519 | 626-695 |

We chose P-256 certificates with X25519.

- The post-quantum exchange costs a quarter more. What it guards against is traffic recorded now and read years later,
  and ours is lease renewals. It is one line in `baseConfig` for those who keep secrets in metadata.
- Ed25519 is a fifth cheaper still. But nodes may be written in any language, and P-256 is the one signature that
  TLS 1.3 requires every library to have. A `Store` takes any kind of key, so a fleet written in Go can issue Ed25519
  from its own authority.
- Session tickets are off. They would help only a node that returns to the same server process, and the storm that
  matters meets servers that it has never seen. This was not measured.

No choice here changes the order of magnitude. The real remedy is elsewhere: a change of leader needs no handshake at all,
because followers relay.

## Trust follows the role

A client checks that the other end has the role `server`, and ignores host names. Checking names would mean issuing a
certificate for each address before each weekly swap, and would add nothing: any server is as trusted as any other, since
any may lead. Certificates still carry loopback and whatever `--hosts` names, so that curl verifies in the usual way.

Files are read again by the first handshake that finds them a second old. There is no goroutine to start or stop, and
nothing to signal. A set of files is taken only if its own certificate verifies against its own `ca.crt`, which is what
tells a finished rotation from half of one.

## Taking turns

At first connections were accepted at a fixed 800 a second for each core, which should have left over half of the machine. Yet in a storm
a three-core leader, using only 2.3 cores, made renewals wait for seconds. A rate says nothing of how many are at work at once: up to 96 were let in
together, Go's scheduler has no priorities, and each time the loop yielded it queued behind all that were ready.

Now a handshake computes only while it has one of a few turns, one for every three cores, and a connection is accepted only when a turn is free.
The obvious way, a semaphore round the whole handshake, would let a few silent callers shut everybody out. So the turn is taken when the caller's bytes
have arrived, and given up at the next read or write.

It was changed together with [the granting of shards](../leases/mass-grants.md), and not measured alone. Together they brought the fleet's rejoining
from 3.5 s to 2.0.

## A fleet of 20,000

Its restart is 40,000 handshakes. Three things were cut, with `BenchmarkHandshake` on one core of a busy shared machine. Each row has the changes above it.

| | µs for both ends, three runs |
|---|---|
| before | 1,326, 1,572, 1,299 |
| the process remembers which chains have led to which authorities, and until when | 1,214, 1,194, 1,094 |
| the Go client offers only P-256 for the key exchange | 1,030, 1,022, 1,025 |

The first spares a server one of its two checks of a signature for any node that it has seen before. The second reverses the choice above, where the two curves cost the same; the difference is small beside this machine's noise.
Servers accept both.

The benchmark does not show the third. A handshake that found its files a second old parsed and verified them again, and a node's handshakes are nearly always a second apart. That was a fifth of the client's part.
They are still read, but parsed only if they differ or have expired.

Session tickets stay off. A process that has just started has none, and a resumed handshake would still need its key exchange.
