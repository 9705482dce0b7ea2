# What a handshake costs

When a fleet that was switched off comes back, 4,000 nodes each make two mutual TLS connections in the same second or
two. So the cost of one handshake decides how soon they have all rejoined.

`BenchmarkHandshake` in `internal/certs` counts both ends and the sockets, on one core of a shared 32-core VM. Four runs each:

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
