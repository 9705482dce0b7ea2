package judge

import (
	"slices"
	"testing"
)

func TestANodeHoldsForAsLongAsItClaimsPromises(t *testing.T) {
	const promised = `
		1 2 n1 acquire t5 ok
		8 8 n1 promise @7 ok
		15 15 n1 promise @14 ok
	`
	for name, c := range map[string]struct {
		script string
		two    bool
	}{
		"a grant while a promise runs":       {promised + "20 21 n2 acquire t6 ok", true},
		"a grant after the last":             {promised + "20 25 n2 acquire t6 ok", false},
		"the promise was for other leases":   {promised + "17 17 n1 lapse t5 @17 ok\n 20 21 n2 acquire t6 ok", false},
		"a frozen node tells of that late":   {promised + "30 30 n1 lapse t5 @17 ok\n 20 21 n2 acquire t6 ok", false},
		"a lapse does not shorten a renewal": {"1 2 n1 acquire t5 ok\n 3 3 n1 lapse t5 @3 ok\n 5 6 n2 acquire t6 ok", true},
		"an earlier lapse is over":           {promised + "3 3 n1 lapse t5 @3 ok\n 4 5 n1 renew t5 ok\n 20 21 n2 acquire t6 ok", true},
		"a heartbeat carries on from one":    {promised + "22 23 n1 heartbeat all ok\n 28 29 n2 acquire t6 ok", true},
	} {
		record := parse(t, c.script)
		record.Setups[0].Failsafe = true
		found := Answers(record)
		if slices.ContainsFunc(found, func(v Violation) bool { return v.Check == TwoHolders }) != c.two {
			t.Errorf("%s: %v", name, found)
		}
	}
}
