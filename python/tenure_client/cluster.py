"""Gets a call answered by one cluster, whichever of its servers are dead, silent, replaced or out of reach.

Any server will do, since followers relay. A call goes to the one that answered last, and a copy goes to another whenever
one fails or the answer is overdue. No server is waited for, so one that is silent costs about HEDGE_AFTER.
"""
import asyncio
import collections
import json
import math
import random
from typing import Any, NamedTuple

from .addresses import Names, Place, Server, place_of
from .clock import now
from .connections import Connections, Reply
from .credentials import Credentials
from .errors import Distrusted, Overloaded, Refused, TryAgain
from .log import Log
from .tasks import disregard

HEDGE_AFTER = 0.05  # Beyond twice what the last such call took.
MIN_PAUSE = 0.02  # Before a server that has failed is asked again. It doubles.
COMPLAIN_EVERY = 5  # In an outage dozens of calls fail each second.


class Answer(NamedTuple):
    cluster_id: str
    fields: dict[str, Any]


class Cluster:
    def __init__(self, given: list[Place], credentials: Credentials, max_pause: float, log: Log) -> None:
        self.id = ""  # Until it is set, only descriptions may be asked for.
        self.given = given
        self.version = 0  # Of the newest configuration.
        self.names = Names()
        self.url = f"{credentials.scheme}://{given[0]}"  # The last to answer.
        self.last_failure = "nothing has answered"
        self._members: list[Place] = []
        self._listed: set[tuple[str, int]] = set()  # The addresses that members have, or have had.
        self._answered: set[Server] = set()
        self._config = 0
        self._stamp = ""
        self._standing: dict[Server, float] = collections.defaultdict(random.SystemRandom().random)  # When it last answered, or minus when it did not.
        self._took: dict[str, float] = {}  # By path.
        self._connections, self._credentials = Connections(), credentials
        self._max_pause, self._log = max_pause, log
        self._quiet_until = 0.0

    async def call(self, path: str, request: dict[str, Any], patience: float = HEDGE_AFTER) -> dict[str, Any]:
        """Goes on until the call is answered, or Refused. It must be one that is safe to repeat."""
        body, began = json.dumps(request).encode(), now()
        patience += min(2 * self._took.get(path, 0), self._max_pause)
        copies: dict[asyncio.Task[Answer], tuple[Server, float]] = {}  # Those that are open. One that loses runs on, to keep its connection.
        tries, barred_until, next_at = collections.Counter[Server](), dict[Server, float](), 0.0
        while True:
            if now() >= next_at and (server := self._choose(tries, barred_until)):
                copies[self.send(server, path, body)] = server, now()
                tries[server] += 1
                barred_until[server] = math.inf
                next_at = now() + patience
            for copy in await any_done(copies, next_at - now() if next_at > now() else MIN_PAUSE):
                server, sent = copies.pop(copy)
                try:
                    answer = copy.result()
                except TryAgain as failure:
                    self._standing[server] = -now()
                    barred_until[server] = now() + min(MIN_PAUSE * 2 ** min(tries[server] - 1, 8), self._max_pause)
                    next_at = now() + self._max_pause if isinstance(failure, Overloaded) else 0
                    continue
                self._prefer(server, [slower for slower, _ in copies.values()])
                self._took[path] = now() - sent
                return answer.fields
            if now() >= next_at:
                self.troubled(since=began)

    def send(self, server: Server, path: str, body: bytes) -> asyncio.Task[Answer]:
        """Makes one attempt."""
        copy = asyncio.create_task(self._attempt(server, path, body))
        copy.add_done_callback(disregard)
        return copy

    def servers(self) -> list[Server]:
        """The given ones stay, since a name may come to lead to servers that we have not heard of."""
        return self.names.servers(dict.fromkeys(self._members + self.given))

    def serving(self, since: float) -> list[Server]:
        """Returns the last to have answered a call, if one has since then."""
        return [server for server in sorted(self.servers(), key=self._standing.__getitem__)[-1:] if self._standing[server] > since]

    def members_in(self, description: dict[str, Any]) -> list[Place]:
        scheme = self._credentials.scheme
        return [place_of(f"{scheme}://{server['http_address']}", scheme) for server in description.get("configuration", {}).get("servers", [])]

    def learn(self, description: dict[str, Any]) -> None:
        config = description.get("configuration", {})
        if config.get("cluster_id") == self.id and int(config["number"]) > self._config:
            self._config = int(config["number"])
            self.version = int(config.get("version", 0))
            self._members = self.members_in(description)
            self.names.refresh(self._members)  # Now, since the name server may be gone by the time that one is needed.
            self._log.info(f"the servers are {' '.join(map(str, self._members))}")

    def troubled(self, since: float) -> None:
        """Takes a wait for an answer that goes on."""
        self.names.refresh(self._members + self.given)
        if not self.servers():
            self.last_failure = self.names.of(self.given[0].host).failure or "the name server has not answered"
        if now() > max(since + 1, self._quiet_until):  # An election is no news.
            self._quiet_until = now() + COMPLAIN_EVERY
            self._log.warning(f"a call has had no answer for {now() - since:.0f} s, and is being tried again: {self.last_failure}")

    def close(self) -> None:
        self._connections.close()

    def _choose(self, tries: collections.Counter[Server], barred_until: dict[Server, float]) -> Server | None:
        free = [server for server in self.servers() if now() >= barred_until.get(server, 0)]
        self._listed.update(server.address for server in self.names.servers(self._members))
        return min(free, key=lambda server: (tries[server], self._rank(server), -self._standing[server])) if free else None

    def _rank(self, server: Server) -> int:
        """Members come before addresses that may have been replaced. But a forwarded port may be the only way in, so it comes before those that have failed."""
        if server.place in self._members:
            return 0 if self._standing[server] >= 0 else 2
        forwarded = server in self._answered and server.address not in self._listed
        return 1 if forwarded else 3

    def _prefer(self, server: Server, to: list[Server]) -> None:
        self._standing.update(dict.fromkeys(to, -now()))
        self._standing[server] = now()
        self.url = f"{self._credentials.scheme}://{server.place}"
        self.last_failure = "nothing has answered"

    async def _attempt(self, server: Server, path: str, body: bytes) -> Answer:
        context = self._credentials.choose()
        headers = {"tenure-any-server": "yes", "tenure-cluster": self.id, "tenure-stamp": self._stamp}
        try:
            answer = self._judge(await self._connections.post(server, context, path, headers, body))
        except Refused as refusal:
            if refusal.reason == "FORBIDDEN" and self._credentials.rejected(context, str(refusal)):
                raise TryAgain(str(refusal)) from None
            raise
        except TryAgain as failure:
            self.last_failure = f"{server}: {failure}"
            self._log.debug(f"{path} failed at {self.last_failure}")
            if isinstance(failure, Distrusted):
                self._credentials.rejected(context, self.last_failure)
            raise
        self._answered.add(server)
        if path.startswith("node/"):
            self._credentials.accepted(context)
        return answer

    def _judge(self, reply: Reply) -> Answer:
        """Rule 9: neither a success nor a refusal counts unless it says that it is our cluster's."""
        if b"HTTP request to an HTTPS server" in reply.body and reply.status == 400:
            raise Distrusted("it uses TLS, so give certs")
        if reply.status == 401:
            raise Distrusted(excerpt(reply))
        if not (answered_by := reply.headers.get("tenure-answered-by")):
            raise TryAgain(f"it names no cluster, so it is a spare, an older build of Tenure, or another program: {excerpt(reply)}")
        if self.id and answered_by != self.id:
            raise TryAgain(f"it belongs to cluster {answered_by!a}, and not to {self.id}")
        try:
            fields = json.loads(reply.body)
        except (ValueError, RecursionError):
            fields = None
        if not isinstance(fields, dict):
            raise TryAgain(excerpt(reply))
        if reply.status != 200:
            raise refusal_of(reply.status, Refused(fields.get("reason", ""), fields.get("message", ""), int(fields.get("revision", 0))))
        if self.id:
            self._stamp = max(self._stamp, reply.headers.get("tenure-stamp", ""))
        return Answer(answered_by, fields)


def refusal_of(status: int, refusal: Refused) -> Exception:
    if status in (400, 403, 404, 409) and refusal.reason not in ("", "WRONG_CLUSTER"):
        return refusal
    return (Overloaded if refusal.reason == "OVERLOADED" else TryAgain)(str(refusal))


def excerpt(reply: Reply) -> str:
    return f"status {reply.status} with {reply.body[:200].decode(errors='replace').strip()!a}"


async def any_done(copies: dict[asyncio.Task[Answer], Any], timeout: float) -> set[asyncio.Task[Answer]]:
    if not copies:
        await asyncio.sleep(timeout)
        return set()
    done, _ = await asyncio.wait(copies, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
    return done
