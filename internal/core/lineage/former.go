package lineage

// Clients import this package, so it does not import package former, which has the other differences between sets of rules.

// firstRules is former.RulesOf8. The digests begin at the first batch with these rules or later ones. Servers that are upgraded have
// applied different amounts of the log before that, and must all begin at one entry.
const firstRules = 3

func predatesDigests(rules uint32) bool { return rules < firstRules }

// hasNoRules is true of a batch of format 5, and of an entry that has no commands.
func hasNoRules(rules uint32) bool { return rules == 0 }
