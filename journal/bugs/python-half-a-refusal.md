# python-half-a-refusal: a refusal that was cut off ended the Python node

**Fixed.** The client in [writing-a-node.md](../../docs/use/writing-a-node.md) read a refusal's body inside its handler for refusals. If the server died or froze between the head and the body, that error was taken for a final one, and the node stopped for good.
Found by a tester who had not written the code, by reading.

**Fix.** Such a refusal counts as no answer, and the call is tried at another server.

**Test.** `TestThePythonClientTakesHalfARefusalForNoAnswer` in `verify/e2e`.

**Cost.** None.
