# No type has 80 methods, but one

## The problem

Seven types had 80 methods or more. Their files were short, but any method could touch any field.

## The options

- **Parts that point back at their owner.** The counts fall, but every part can still reach everything.
- **Parts that call each other through interfaces.** This is a redesign of each package.
- **A lower part that the type embeds,** as the table's parts do. A script found, for a set of fields, the methods that need no other field, even
  through their calls. Those moved to a struct of just those fields. No caller changes, and the compiler keeps the lower part from the rest. **Chosen.**

| type | before | after | what moved |
|---|--:|--:|---|
| `lifecycle.Life` | 102 | 78 | `lifeStage`: whether the server takes part, and the evidence against it |
| `requests.Table` | 100 | 77 | `timeliness`: load, and how long a call may wait |
| `datadir.Dir` | 99 | 63 | `dirFiles`: what needs only the disk and the root |
| `leader.dispatcher` | 97 | 76 | `describer`: the answers to operators' questions |
| `consensus.Node` | 84 | 67 | `nodeLog`: the log |
| `client.Node` | 81 | 78 | two methods that read only the `Config`, and `birth` |
| `placement.Chooser` | 286 | 272 | `Explainer`: 16 methods that no choice calls |

The wall has one side: the outer type can still reach the lower part's fields, and does.

## What is left

The `Chooser` has no such lower part: vacancies, auctions, offers and probes call each other. Its `Explainer` does point back at it, and shows only that
no choice depends on an explanation. The methods about standbys and most of those about risks could not move, since choices call them.
`verify/lint/sizes_test.go` holds the `Chooser` as a named exception.

The same file holds the count of constants, which is 716 against a goal of 550. None was dead. Few with the same value also have the same meaning, so
the count will fall only when mechanisms go.
