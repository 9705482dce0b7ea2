package restarts

import (
	"flag"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

var (
	long  = flag.Bool("long", false, "also run the searches that take minutes, and up to 2 GB each")
	walks = flag.Int("walks", 10_000, "how many random walks to take in each large model; a million need up to 1 GB")
	seed  = flag.Uint64("seed", 1, "the seed of those walks")
)

const (
	a set = 1 << iota
	b
	c
	d
	e
	three = a | b | c
	four  = three | d
	five  = four | e
)

// anyFault lets every kind of fault befall every server.
func (m model) anyFault() model {
	m.aging, m.copied, m.spoiling, m.vacates = m.servers(), m.servers(), m.servers(), true
	return m
}

var shortSearches = map[string]model{
	"two entries":    {voters: three, terms: 2, entries: 2, censuses: 1, faults: 1, copied: a},
	"any fault":      model{voters: three, terms: 2, entries: 1, censuses: 1, faults: 1}.anyFault(),
	"seats alone":    {voters: three, terms: 3, entries: 2, faults: 2, aging: b, copied: c},
	"a repair":       {voters: three, reshaped: a | b | d, terms: 2, entries: 3, faults: 1, copied: b},
	"five":           {voters: five, terms: 2, entries: 1, faults: 2, copied: d | e},
	"accepted risks": {voters: three, terms: 2, entries: 1, censuses: 1, faults: 2, vouched: three},
}

var longSearches = map[string]model{
	"long two entries":    model{voters: three, terms: 2, entries: 2, censuses: 1, faults: 1, late: true}.anyFault(),
	"long two faults":     model{voters: three, terms: 2, entries: 2, censuses: 1, faults: 2}.anyFault(),
	"long three entries":  {voters: three, terms: 2, entries: 3, censuses: 1, faults: 1, copied: three, vacates: true},
	"long pipelines":      {voters: three, terms: 2, entries: 2, censuses: 1, faults: 1, copied: three, vacates: true, pipelines: true},
	"long three terms":    model{voters: three, terms: 3, entries: 1, censuses: 1, faults: 1}.anyFault(),
	"long two censuses":   model{voters: three, terms: 2, censuses: 2, faults: 1}.anyFault(),
	"long heirs":          {voters: three, terms: 2, entries: 1, censuses: 2, faults: 1, copied: three},
	"long seats alone":    model{voters: three, terms: 3, entries: 3, faults: 2}.anyFault(),
	"long a repair":       {voters: three, reshaped: a | b | d, terms: 2, entries: 1, censuses: 1, faults: 1, copied: a},
	"long five":           {voters: five, terms: 2, censuses: 1, faults: 1, copied: a},
	"long five seats":     {voters: five, terms: 2, entries: 2, faults: 2, copied: d | e},
	"long accepted risks": {voters: three, terms: 3, entries: 1, censuses: 1, faults: 2, vouched: three, vacates: true},
}

func TestNoInterleavingDoesHarm(t *testing.T) {
	if testing.Short() {
		t.Skip("takes ten seconds")
	}
	t.Parallel()
	searches := maps.Clone(shortSearches)
	if *long {
		maps.Copy(searches, longSearches)
	}
	for name, m := range searches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			worlds, harmful := m.search()
			if t.Logf("%s: %d worlds", name, worlds); harmful != nil {
				t.Error(m.tell(harmful))
			}
		})
	}
}

func large(voters, reshaped set) model {
	return model{voters: voters, reshaped: reshaped, terms: maxTerm, entries: 8, censuses: maxCensuses, faults: 6, pipelines: true, late: true}.anyFault()
}

// honest has only reboots for faults, and an operator who accepts every risk.
func (m model) honest() model {
	m.aging, m.copied, m.spoiling, m.vouched = 0, 0, 0, m.servers()
	return m
}

var largeModels = map[string]model{
	"three":          large(three, 0),
	"four":           large(four, 0),
	"five":           large(five, 0),
	"one replaced":   large(three, a|b|d),
	"two replaced":   large(three, c|d|e),
	"growing":        large(three, five),
	"shrinking":      large(five, three),
	"accepted risks": large(three, a|b|d).honest(),
}

func TestNoRandomWalkDoesHarm(t *testing.T) {
	t.Parallel()
	for name, m := range largeModels {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			places, harmful := m.roam(*seed, *walks)
			if t.Logf("%s: %d situations", name, len(places)); harmful != nil {
				t.Error(m.tell(harmful))
			}
		})
	}
}

// Each story in testdata says why one part of the rule is there. Capitals are second machines, and 2.0 is the first entry of term 2.
func TestEachWeakenedRuleLosesAWrite(t *testing.T) {
	for name, weakened := range map[string]flaw{
		"old_disk_keeps_run":          oldDiskKeepsRun,
		"unseated_run_stands":         unseatedRunStands,
		"outgoing_run_counts":         outgoingRunCounts,
		"incoming_run_counts":         incomingRunCounts,
		"vote_for_another_log_counts": voteForAnotherLogCounts,
		"any_run_answers":             anyRunAnswers,
		"answer_keeps_run":            answerKeepsRun,
		"any_majority_closes":         anyMajorityCloses,
		"logs_not_compared":           logsNotCompared,
		"terms_not_compared":          termsNotCompared,
		"later_seat_before_closing":   laterSeatIgnored,
		"later_seat_after_closing":    laterSeatIgnored,
		"passing_run_is_seated":       passingRunIsSeated,
		"passing_vacancy_excuses":     passingVacancyExcuses,
		"logged_vacancy_excuses":      loggedVacancyExcuses,
		"census_seats_vacant":         censusSeatsVacant,
		"heirs_doubt_nobody":          continuedRunsDoubtNobody,
		"silent_keeps_seat":           silentKeepsSeat,
		"whole_term_abandoned":        wholeTermAbandoned,
	} {
		t.Run(name, func(t *testing.T) {
			text, err := os.ReadFile(filepath.Join("testdata", name+".txt"))
			if err != nil {
				t.Fatal(err)
			}
			m := large(three, 0)
			if weakened == voteForAnotherLogCounts { // Of three, the vote would have elected the other machine.
				m = large(five, 0)
			}
			m.flaw, m.writesOnly = weakened, true
			steps, err := m.read(string(text))
			if w, _ := m.replay(steps); err != nil || w.harm != lostWrite {
				t.Errorf("under the weakened rule %v: %v", w.harm, err)
			}
			m.flaw, m.writesOnly = sound, false
			if w, _ := m.replay(steps); w.harm != harmless {
				t.Errorf("under the whole rule %v", w.harm)
			}
			for i := range steps { // Random walks seldom come by here.
				w, _ := m.replay(steps[:i+1])
				if err := (translator{&m, &w}).compare(); err != nil {
					t.Fatalf("after step %d: %v", i+1, err)
				}
			}
		})
	}
}

func TestTheSearchesFindWhatIsPlanted(t *testing.T) {
	t.Parallel()
	for name, planted := range map[string]flaw{"two entries": laterSeatIgnored, "any fault": silentKeepsSeat, "five": incomingRunCounts, "a repair": outgoingRunCounts} {
		m := shortSearches[name]
		m.flaw = planted
		if _, harmful := m.search(); harmful == nil {
			t.Errorf("the search %q finds nothing", name)
		}
	}
	m := largeModels["three"]
	m.flaw = laterSeatIgnored
	if _, harmful := m.roam(1, 1_000_000); harmful == nil {
		t.Error("the walks find nothing")
	}
}
