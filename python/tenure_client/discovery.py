"""Finds out which cluster the given servers are of, and follows it as its servers change.

Whoever answers first must not decide it. An address may have gone to another cluster, and a node that joins that is a second holder of its shards.
"""
import asyncio
import math
from typing import Any

from .addresses import Place, Server
from .clock import now
from .cluster import MIN_PAUSE, Answer, Cluster, any_done
from .connections import TIMEOUT
from .errors import Distrusted, Refused, TryAgain

ASK_AGAIN_AFTER = 0.25
DESCRIBE_EVERY = 1  # A newcomer is listed for longer than this before the old servers may go.
# The silent have this long to contradict a cluster that has most of the given addresses, and a whole TIMEOUT to contradict any other.
# They cannot be awaited for ever, since servers that have been replaced are silent too.
BRIEF_DOUBT = 0.5


class Claims:
    """What each server last said of its cluster. client/claims.go has the same rules."""

    def __init__(self, cluster: Cluster) -> None:
        self.of: dict[Server, Answer] = {}
        self.failures: dict[Server, TryAgain] = {}
        self._cluster = cluster

    def worth_asking(self) -> list[Server]:
        """Those that were given, and all that one without a leader points to, as a retired server does."""
        pointed_to = [server for claim in self.of.values() if "leader" not in claim.fields for server in self._members(claim.fields)]
        return self._given() + pointed_to

    def complete(self) -> bool:
        """Reports whether every server has answered or failed."""
        looked_up = all((name := self._cluster.names.of(place.host)).ips or name.failure for place in self._cluster.given)
        return looked_up and all(server in self.of or server in self.failures for server in self.worth_asking())

    def clusters(self) -> list[str]:
        return sorted({claim.cluster_id for claim in self.of.values()})

    def rivals(self) -> list[str]:
        """Leaves out a cluster if others answer at most of its addresses, as after a restore."""
        return [one for one in self.clusters() if not most(self._newest_members(one), self._claiming(set(self.clusters()) - {one}))]

    def alive(self, cluster_id: str) -> bool:
        """Tells a cluster from a server that is left over from one."""
        claiming = self._claiming({cluster_id})
        return any("leader" in self.of[server].fields for server in claiming) or most(self._newest_members(cluster_id), claiming)

    def meant(self, cluster_id: str) -> bool:
        """The list must name the whole cluster, or be mostly that cluster's. Then one address that has gone to a stranger captures nobody."""
        claiming, members = self._claiming({cluster_id}), self._newest_members(cluster_id)
        history = [config for server in claiming for config in self.of[server].fields.get("history", [])]
        its = claiming + members + [server for config in history for server in self._members({"configuration": config})]

        def leads_to_it(place: Place) -> bool:
            """Servers seldom listen in both families of addresses, so one will do."""
            servers = self._cluster.names.servers([place])
            return any(most([server for server in servers if (":" in server.ip) == v6], its) for v6 in (False, True))

        whole = len(members) > 1 and {server.address for server in members} <= {server.address for server in self._given()}
        return whole or 2 * sum(map(leads_to_it, self._cluster.given)) > len(self._cluster.given)

    def doubt(self, cluster_id: str) -> float:
        if self.complete():
            return 0
        return BRIEF_DOUBT if most(self._given(), self._claiming({cluster_id}) + self._newest_members(cluster_id)) else TIMEOUT

    def all_distrust(self) -> bool:
        """One address of a name may have gone to a stranger, so it does not speak for the others."""
        given = self._given()
        return {server.place for server in given} == set(self._cluster.given) and all(isinstance(self.failures.get(server), Distrusted) for server in given)

    def __str__(self) -> str:
        return "; ".join(f"cluster {one} is at {', '.join(map(str, self._claiming({one})))}" for one in self.clusters())

    def _given(self) -> list[Server]:
        return self._cluster.names.servers(self._cluster.given)

    def _claiming(self, clusters: set[str]) -> list[Server]:
        return sorted(server for server, claim in self.of.items() if claim.cluster_id in clusters)

    def _members(self, description: dict[str, Any]) -> list[Server]:
        return self._cluster.names.servers(self._cluster.members_in(description))

    def _newest_members(self, cluster_id: str) -> list[Server]:
        descriptions = [self.of[server].fields for server in self._claiming({cluster_id})]
        return self._members(max(descriptions, key=lambda description: int(description.get("configuration", {}).get("number", 0))))


def most(servers: list[Server], among: list[Server]) -> bool:
    """Reports whether over half of the servers are among the others, under whatever name."""
    addresses = {server.address for server in among}
    return 2 * sum(server.address in addresses for server in servers) > len(servers)


async def identify(cluster: Cluster, wanted: str) -> None:
    """Sets the cluster's id."""
    claims, due = Claims(cluster), dict[Server, float]()
    asking: dict[asyncio.Task[Answer], Server] = {}
    began = unclaimed_at = now()
    while not (chosen := named(claims, wanted) if wanted else agreed(claims, now() - unclaimed_at)):
        if not claims.of and claims.complete() and claims.all_distrust():
            raise Refused("UNAUTHENTICATED", "; ".join(f"{server}: {failure}" for server, failure in claims.failures.items()))
        if not any(map(claims.alive, claims.rivals())):
            unclaimed_at = now()
        for server in claims.worth_asking():
            if now() >= due.get(server, 0):
                asking[cluster.send(server, "cluster/describe", b'{"history": true}' if server in claims.of else b"{}")] = server
                due[server] = math.inf
        for question in await any_done(asking, MIN_PAUSE):
            server = asking.pop(question)
            due[server] = now() + ASK_AGAIN_AFTER
            try:
                claims.of[server] = question.result()
            except TryAgain as failure:
                claims.failures[server] = failure
        if not wanted and claims.of and not any(map(claims.meant, claims.clusters())):
            cluster.last_failure = f"too few servers answer to show which cluster is meant; give cluster_id, or correct the list: {claims}"
        cluster.troubled(since=began)
    cluster.id = chosen
    for claim in claims.of.values():
        cluster.learn(claim.fields)


def named(claims: Claims, wanted: str) -> str | None:
    if wanted in claims.clusters():
        return wanted
    if claims.of and claims.complete() and not claims.failures:
        raise Refused("WRONG_CLUSTER", f"none of the servers is of cluster {wanted}: {claims}")
    return None


def agreed(claims: Claims, waited: float) -> str | None:
    """Takes how long ago some cluster was found to be alive."""
    rivals = claims.rivals()
    if not any(claims.alive(one) and waited >= claims.doubt(one) for one in rivals):
        return None
    if len(rivals) > 1:
        raise Refused("WRONG_CLUSTER", f"the servers are of different clusters, so correct the list of them, or give cluster_id: {claims}")
    return rivals[0] if claims.meant(rivals[0]) else None


async def follow(cluster: Cluster) -> None:
    """Asks the server that serves us, or all while none does. If they were replaced while we were away, only one that has retired can say so."""
    def learn(question: asyncio.Task[Answer]) -> None:
        if not question.cancelled() and not question.exception():
            cluster.learn(question.result().fields)

    while True:
        await asyncio.sleep(DESCRIBE_EVERY)
        for server in cluster.serving(since=now() - DESCRIBE_EVERY) or cluster.servers():
            cluster.send(server, "cluster/describe", b"{}").add_done_callback(learn)
