# The server in two halves

## The problem

The root of `internal/server` had 5,250 lines in 35 files, and one type, `server`, that every file could reach into. The code that syncs the log lay
beside the code that parses JSON. A reader who wanted the safety rules that live outside the core had to read all of it. The package's comment said that
it "decides nothing that bears on a promise", although the architecture listed several rules that it keeps.

## The options

1. **Leave one package, and sort its files.** That costs nothing, but no test can hold the line between the halves.
2. **Two packages, with an interface in each direction.** The API could then be tested against a fake host. But every call would go through an interface
   to reach the inbox and the clock, and the fake would be a second host to keep right.
3. **Two packages, where the API holds a `*host.Server` and the host holds an interface.** Chosen. A call goes from the socket to the inbox by direct calls, as it did.
   The loop calls `host.Frontend` a few times in each turn, however many calls the turn has.

Three things could have gone to either side.

- **The table of sessions** is the API's. The loop needs only to hand over a turn's replies, and a reader of the store needs only one session's account.
- **The probes of other servers** are the API's, since they speak gRPC and HTTP. The host decides when to probe, and what to do about the answer.
- **The ports** are opened by the host, which must not open them before the state is loaded, and must close them while it mends its state. The API is given listeners.

`Status` and `Credit` are exported atomic pointers, though only the loop may store to them. Methods would have said that better, but the API's tests
would then have needed a running replica, or a setter that only tests call.

## What holds it

`verify/lint/layers_test.go` follows the host's imports through the whole module, and allows no gRPC, HTTP or Prometheus. It found one: package `callers` imported
`x/net/http2` for two constants. It makes one exception, the generated contract, which has gRPC's stubs beside its messages. So the host still links gRPC, and
only its source is free of it. The same file holds the order of the folders at the top of `internal`.

## What it cost

The planted bugs that quote the server needed new paths, and three needed a capital letter. Two tests of the host had reached it through a session. They now put calls
in the inbox, and read the replies from a stub of the frontend. The tests of the API that need a loop run a real host.

The speed was not measured before and after. By reading, each call has one more pointer to follow, and each turn of the loop makes about six calls through an interface.

## What else was written twice, and what only looked so

Seven copies of a sleep that a context can end became `delay.Sleep`. Eleven constants went, each because another had the same value and the same meaning.
Many more share a value, such as one second, and mean different things. Merging those would tie together what should be tuned apart, so they stay.

The budget's queue and pace, and the client's retries, already used `backpressure.Fair`, `Pacer` and `Backoff`. These look alike and stay, since merging them would change what they do:

| | why it is not the common one |
|---|---|
| `callers.rota` | It orders by cost so far, so that a quiet connection goes first. `Fair` would make it wait for a round. |
| `callers.bucket` | It takes no lock and reads no clock until it is empty, and its rate changes with the number of callers. |
| `store.pace` | It earns by the bytes that Pebble writes, and not by time. |
| the doublings in `snapshot.choice` and in the client's watches and release lists | They lengthen a timeout, and are not a wait between attempts. |
