# late-body-is-invalid: a JSON call whose body came late was refused for good

**Fixed.** If a body cannot be read to its end, the server closes the connection and does not answer.

Found by a tester who had not written the code. The page's Python node was paused for 12 s between a request's head and its body. The server's reading timed out, and every such error became `INVALID`, which is final.
So the node ended, and never led again. A body that is too large is still `INVALID`.

`TestACallWhoseBodyHasNotAllComeIsNotRefusedAsInvalid` in `verify/e2e` fails without the fix. The cost is that a caller whose `Content-Length` or chunks are wrong is not told why.

A caller that was paused in the middle of a line of the *head* was still answered 400, by `net/http`, which takes what has come for the whole line. The connection is now closed as soon as its time has run out
(`TestARequestThatStallsInTheMiddleOfALineIsNotRefusedAsInvalid` in `internal/server`).
