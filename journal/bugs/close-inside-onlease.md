# close-inside-onlease: Close waited for the OnLease that had called it, and the shard was unled for ever

**Fixed.** `Close` waits for `OnLease` for the margin and a ttl. Then it fails, and the closing goes on without it. Found by a reviewer of `e249da6`.

A node that shut itself down from `OnLease` waited for itself. Its heartbeats went on, so no other candidate got the shard. Once `Close` has returned, that `OnLease`
returns, and the lease is released in good order.

Two other cures were weighed. To drop the node after that time would take the shard from an `OnLease` that is truly stuck, and may still be acting, which `Close` promises not to do.
To look for `OnLease` on the caller's stack would be quick, but misses one that waits for another goroutine's `Close`.

`TestCloseInsideOnLeaseReturnsAndTheShardIsFreed` shows it. Such a call still costs its shard the margin and a ttl, and is an overrun. `go node.Close(ctx)` costs neither, and the page says so.
