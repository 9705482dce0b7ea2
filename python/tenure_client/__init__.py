"""Holds leases from a Tenure cluster. docs/use/python.md is the manual. It logs to the logger "tenure_client"."""
from .cluster import Refused, TryAgain
from .node import Node

__all__ = ["Node", "Refused", "TryAgain"]
