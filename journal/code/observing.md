# Watching a server without slowing it

**Counting.** The loop answers about 70,000 calls a second, and each has a wait to record. We first wrote our own histogram, which found its
bucket with a division and a count of bits, because it was more than twice as fast as the Prometheus library's: 13 ns a reply against 33
(`BenchmarkReplied`, at 2327fa7). That was the wrong figure to look at. The difference comes to 1.4 ms in each second, a seven-hundredth of a
core, so the library's took its place, with the same buckets. Everything else is read at the scrape, from the status that the loop already
publishes.

The wait that is recorded starts when the loop takes a call in. A starved loop therefore looks better than it is; the lab measures from the node.

**The status page on a follower.** JSON calls to a follower are redirected to the leader, which to a browser is another origin. Allowing that
means cross-origin requests with client certificates, and fails for anybody who came through a tunnel to one server. Redirecting the whole page
leaves nothing to look at when there is no leader, which is when it is wanted. So a follower fetches four reads from the leader on the page's
behalf. It does so under its own certificate, which may do anything, so the list is fixed and a test tries to get past it.

Thinking about browsers showed a hole that had nothing to do with the page: a browser that holds an operator's certificate, or can reach
`tenure dev`, would post another site's form to `/v1/cluster/reshape`. Cross-origin posts are now refused.

**Logs.** The loop wrote its own lines, so a full pipe on stderr would have stopped every renewal. Lines now go through a bounded queue. A queue
loses a dying process's last line, which is the one that matters, so whoever logs an error waits up to 20 ms for it to be written.
