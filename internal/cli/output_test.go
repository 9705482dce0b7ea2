package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"
)

func TestNothingThatIsPrintedCanSteerATerminal(t *testing.T) {
	const hostile = "é\x1b]0;title\a\u009b2J\x7f\u202e\r\n\tend\U000e0001"
	steers := func(r rune) bool { return r != '\n' && !unicode.IsGraphic(r) }
	for _, asJSON := range []bool{false, true} {
		var out, said strings.Builder
		p, rows := &program{JSON: asJSON, stdout: &out, stderr: &said}, newTable("KEY")
		rows.add(hostile)
		p.say("%s", hostile)
		if err := p.print(hostile, rows, hostile); err != nil || strings.ContainsFunc(out.String()+said.String(), steers) {
			t.Errorf("it printed %q and said %q (%v)", out.String(), said.String(), err)
		}
		if strings.Count(rows.String(), "\n") != 1 || !strings.Contains(rows.String(), "é") {
			t.Errorf("the table is %q", rows)
		}
		if read := ""; asJSON && (json.Unmarshal([]byte(out.String()), &read) != nil || read != hostile) {
			t.Errorf("the JSON reads as %q", read)
		}
	}
}
