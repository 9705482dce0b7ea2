package models

import "testing"

func TestNoInterleavingCutsACountShort(t *testing.T) {
	t.Parallel()
	for _, m := range []CountModel{{Terms: 3}, {Terms: 2, Change: true}, {Terms: 2, Image: true}} {
		m.Terms += int8(*terms - 3)
		if states, story := m.Search(); story != "" {
			t.Error(story)
		} else {
			t.Log(states, "states")
		}
	}
}

func TestEachPartOfACountsInheritanceIsNeeded(t *testing.T) {
	t.Parallel()
	for name, flaw := range map[string]CountFlaw{
		"a relay notes its calls":                    RelayNotesNothing,
		"a follower notices that it has lost names":  MissedNamesUnnoticed,
		"the interim notes its renewals":             InterimNotesNothing,
		"a leader's own record is in doubt":          LeaderKeepsItsRecord,
		"a server that starts is in doubt":           RestartKeepsNoDoubt,
		"a majority reports":                         MinorityOfReports,
		"no term was skipped":                        SkippedTermInherits,
		"the last leader's interim is accounted for": InterimIsSettled,
		"so is a change of the majorities":           ChangeIsSettled,
		"a reporter that was resumed is noticed":     ResumedReporterBelieved,
		"so is a leader that was":                    ResumedLeaderBelieved,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := CountModel{Terms: 3, Change: flaw == ChangeIsSettled, Flaw: flaw}
			if flaw == ResumedReporterBelieved || flaw == ResumedLeaderBelieved {
				m.Terms, m.Image = 2, true
			}
			if _, story := m.Search(); story == "" {
				t.Error("the search finds nothing without this")
			} else {
				t.Log(story)
			}
		})
	}
}
