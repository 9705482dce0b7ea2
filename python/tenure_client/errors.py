class TryAgain(Exception):
    """A call was not answered, or was refused for now. It may have taken effect."""


class Overloaded(TryAgain):
    """The cluster is too busy, so it is no use asking another server at once."""


class Distrusted(TryAgain):
    """A server has not accepted our certificate, or we have not accepted its own."""


class Refused(RuntimeError):
    """A refusal that asking again would not change. `reason` is its name in the API, such as "FORBIDDEN"."""

    def __init__(self, reason: str, message: str, revision: int = 0) -> None:
        super().__init__(reason, message)
        self.reason, self.message, self.revision = reason, message, revision

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"


class ReplicaDown(Exception):
    """What `position` raises for a replica that is known to have failed. The shard then does not wait for its last position."""
