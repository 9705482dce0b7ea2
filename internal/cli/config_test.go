package cli

import (
	"strings"
	"testing"
)

func TestNoVariableGivesAnOperatorsWord(t *testing.T) {
	for variable, line := range map[string]string{
		"TENURE_ACCEPT_LOSS":         "lease move orders db-2",
		"TENURE_OVERWRITE":           "etcd import /app/ --from http://a:1 --to b:1",
		"TENURE_OLD_SERVERS_STOPPED": "restore file --data-dir dir",
	} {
		t.Run(variable, func(t *testing.T) {
			if err := parseWith(t, line, variable+"=true"); err == nil || !strings.Contains(err.Error(), "only on the command line") {
				t.Errorf("`%s` gives %v", line, err)
			}
		})
	}
	t.Setenv("TENURE_NO_WAIT", "true") // Other commands have these.
	t.Setenv("TENURE_FORCE", "true")
	p := &program{}
	if _, err := p.parser().Parse([]string{"lease", "retire", "orders"}); err != nil || p.Lease.Retire.Force {
		t.Errorf("a variable forces a retirement: %v", err)
	}
	if _, err := p.parser().Parse([]string{"lease", "resume", "orders"}); err != nil || p.Lease.Resume.NoWait {
		t.Errorf("`lease resume` takes --no-wait from a variable, or fails: %v", err)
	}
}
