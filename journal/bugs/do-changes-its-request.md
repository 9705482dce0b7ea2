# do-changes-its-request: `Node.Do` wrote into its caller's request, and kept it

**Fixed.** It put the call's id and a write's request id into the caller's own message, which could still be sent after `Do` had returned. A caller that used the message again, or from two goroutines, could change a write that was on its way, or have two calls share an id.
Found by a tester who had not written the code, by reading.

**Fix.** `Do` takes a copy. `Submit`, which is for load generators, still takes the call over, as `Op.Call` says.

**Test.** `TestDoLeavesItsCallersRequestAlone` in `client`.

**Cost.** That copy. The package's own calls make none.
