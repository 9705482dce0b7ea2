"""Holds leases from a Tenure cluster. docs/use/python.md is the manual. It logs to the logger "tenure_client".

All of a node's work is done by one event loop, on a thread of its own (agent.py), which owns the state. Whatever may block has another
thread: the program's `position`, the log, name servers and the disk. The program's own threads (node.py) take no lock.
"""
from .errors import Refused, ReplicaDown, TryAgain
from .node import Node
from .positions import Position, for_vacancy
from .quorums import Quorum

__all__ = ["Node", "Position", "Quorum", "Refused", "ReplicaDown", "TryAgain", "for_vacancy"]
