package orders

import (
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestOnlyACallerThatSeesAllIsToldOfAnotherSpelling(t *testing.T) {
	table := &Table{spelt: spellings{}}
	table.CountSpellings("Payroll-1", "", 1)
	if told := table.NoSuchNode("payroll-1", nil).Message; !strings.Contains(told, "Payroll-1") {
		t.Errorf("an operator is told %q", told)
	}
	if told := table.NoSuchNode("payroll-1", pb.Prefixes{"kv/"}).Message; strings.Contains(told, "Payroll-1") {
		t.Errorf("another team is told %q", told)
	}
}
