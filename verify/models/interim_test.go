package models

import (
	"flag"
	"testing"
)

var (
	terms   = flag.Int("terms", 3, "the last term that the sound rule is searched to")
	entries = flag.Int("entries", 4, "the longest log that it is searched with")
)

func TestNoInterleavingGivesTwoHolders(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a quarter of a minute")
	}
	t.Parallel()
	last, longest := int8(*terms), int8(*entries)
	for name, m := range map[string]Model{
		"every command":              {Terms: last, Entries: longest, Commands: []kind{warn, suspect, lift, revoke, expire}},
		"a joint configuration":      {Terms: last, Entries: longest, Commands: []kind{warn, expire, leave}, Joint: true},
		"a revocation":               {Terms: last + 1, Entries: longest, Commands: []kind{revoke, expire}},
		"a reminder of a revocation": {Terms: last, Entries: longest, Commands: []kind{revoke, remind, expire}, Restarts: true},
		"a reminder of a suspicion":  {Terms: last - 1, Entries: longest + 1, Commands: []kind{warn, suspect, lift, remind, expire}, Restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if states, story := m.Search(); story != "" {
				t.Error(story)
			} else {
				t.Log(states, "states")
			}
		})
	}
}

// With -v this tells why each part of the rule is there. Each search is within the bounds of one above.
func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	t.Parallel()
	flawed := func(flaw Flaw, commands ...kind) Model {
		return Model{Terms: 3, Entries: 4, Commands: commands, Joint: flaw == PollOfTheOldVoters, Restarts: flaw == StoredReminderStands, Flaw: flaw}
	}
	for name, m := range map[string]Model{
		"an expiry needs a warning":                  flawed(ExpiryWithoutWarning, warn, expire),
		"a suspicion needs a warning":                flawed(SuspicionWithoutWarning, warn, suspect, expire),
		"a warning that is being lifted will not do": flawed(LiftedWarningStands, warn, lift, expire),
		"the interim heeds an applied warning":       flawed(AppliedWarningIgnored, warn, expire),
		"the interim heeds a warning in its log":     flawed(LogNotRead, warn, expire),
		"the interim polls a majority":               flawed(NoPoll, warn, expire),
		"the interim polls both majorities":          flawed(PollOfTheOldVoters, warn, expire, leave),
		"counts begin on taking office":              flawed(CountBeginsAtElection, warn, expire),
		"a revocation leaves a whole ttl":            flawed(RevocationHasNoTime, revoke, expire),
		"a reminder waits for what is proposed":      flawed(ReminderFollowsAnything, revoke, remind, expire),
		"a stored reminder is for no later lease":    flawed(StoredReminderStands, revoke, remind, expire),
		"a leader withholds what it may revoke":      flawed(ProposedRevocationNotWithheld, revoke, expire),
		"the interim withholds what its log revokes": flawed(LoggedRevocationNotWithheld, revoke, expire),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, story := m.Search(); story == "" {
				t.Error("the search finds nothing without this")
			} else {
				t.Log(story)
			}
		})
	}
}
