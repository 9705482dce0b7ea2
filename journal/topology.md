# One way to the leader

The design is in [the architecture](../docs/design/architecture.md#a-leaders-link).
