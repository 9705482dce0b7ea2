"""Takes a lease, writes under it, gives it up, and is refused when it uses the token again.

    protoc -I api -I examples/python --plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin \\
        --python_out=OUT --grpc_out=OUT api/tenure/v1/*.proto examples/python/status.proto
    PYTHONPATH=OUT python3 examples/python/lease.py 127.0.0.1:7400

docs/use/protocol.md has the rules that a real node must follow as well.
"""
import sys
import time
from typing import Any, Callable

import grpc
import status_pb2
from google.protobuf import duration_pb2, message
from tenure.v1 import lease_pb2, lease_pb2_grpc, meta_pb2, meta_pb2_grpc, node_pb2, node_pb2_grpc, refusal_pb2

TRANSIENT = {refusal_pb2.NOT_LEADER, refusal_pb2.NO_QUORUM, refusal_pb2.OVERLOADED}


class Refused(Exception):
    def __init__(self, refusal: refusal_pb2.Refusal) -> None:
        super().__init__(f"{refusal_pb2.Reason.Name(refusal.reason)}: {refusal.message}")
        self.refusal = refusal


def refusal_of(error: grpc.RpcError) -> refusal_pb2.Refusal:
    """The grpcio-status package does this too."""
    for key, value in error.trailing_metadata():
        if key == "grpc-status-details-bin":
            refusal = refusal_pb2.Refusal()
            status_pb2.Status.FromString(value).details[0].Unpack(refusal)
            return refusal
    raise error


class Cluster:
    def __init__(self, address: str) -> None:
        self.channel = grpc.insecure_channel(address)

    def call(self, stub: Callable[[grpc.Channel], object], method: str, request: message.Message) -> Any:
        while True:
            try:
                return getattr(stub(self.channel), method)(request, timeout=2)
            except grpc.RpcError as error:
                refusal = refusal_of(error)
            if refusal.reason not in TRANSIENT:
                raise Refused(refusal)
            if refusal.leader:
                self.channel = grpc.insecure_channel(refusal.leader)
            else:
                time.sleep(refusal.retry_after.ToNanoseconds() / 1e9)


cluster = Cluster(sys.argv[1])
nodes, leases, meta = node_pb2_grpc.NodeServiceStub, lease_pb2_grpc.LeaseServiceStub, meta_pb2_grpc.MetaServiceStub


def register(name: str, since: int = 0) -> int:
    """A name that has been used is refused at first, with the revision that lets us supersede its last process."""
    try:
        return int(cluster.call(nodes, "Register", node_pb2.RegisterRequest(node=name, if_none_since=since)).incarnation)
    except Refused as refused:
        if refused.refusal.reason != refusal_pb2.TOO_OLD:
            raise
        return register(name, refused.refusal.revision)


incarnation = register("python")
mine: dict[str, Any] = dict(shard="python/1", node="python", incarnation=incarnation)
token = cluster.call(leases, "Acquire", lease_pb2.AcquireRequest(ttl=duration_pb2.Duration(seconds=10), **mine)).token
put = meta_pb2.PutRequest(token=token, key="greeting", value=b"hello", **mine)
print("wrote revision", cluster.call(meta, "Put", put).revision, "under token", token)

cluster.call(leases, "Release", lease_pb2.ReleaseRequest(token=token, **mine))
try:
    cluster.call(meta, "Put", put)
except Refused as refused:
    print("refused with", refused)
