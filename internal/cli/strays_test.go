package cli

import (
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// complaint runs a command that gets no further than its missing certificates.
func complaint(t *testing.T, line string) string {
	var said strings.Builder
	p := &program{stdout: io.Discard, stderr: &said}
	p.run(t.Context(), strings.Fields("hold --certs missing --node n --no-position --promote true --demote true --stop true "+line))
	return said.String()
}

func TestAWordThatWasMeantForAFlagIsNotTakenForAShard(t *testing.T) {
	for line, stray := range map[string]bool{
		"--fenced true orders": true, "--fenced 0 orders": true, "--fenced --servers a,b c:7400 orders": true, "--fenced --stop-is-final False orders": true,
		"--fenced --servers 127.0.0.1 127.0.0.2 orders": true, "--fenced --servers=a:7400 b:7400 orders": true,
		"--fenced --servers a.test b.test orders": true, "--fenced --servers s1 s2 orders": true, "--fenced --servers alpha, beta orders": true,

		"--fenced=true orders": false, "--fenced 0 1": false, "--fenced -- true": false, "--fenced --check true orders": false,
		"--fenced --servers a:7400 orders users": false, "--fenced --servers 127.0.0.1 17": false, "--fenced --servers s1 -- s2": false,
		"--fenced --servers a:7400 orders:17": false, "--fenced --servers s1,s2,s3 s17": false,
	} {
		if said := complaint(t, line); strings.Contains(said, "put -- before") != stray || strings.Contains(said, "missing") == stray {
			t.Errorf("%s: %s", line, said)
		}
	}
}

func TestAFileCannotDropAHooksNegation(t *testing.T) {
	t.Chdir(t.TempDir())
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("zone: é\r\ncheck: ! test -e standby\r\n")
	for text, refused := range map[string]bool{
		"check: ! test -e standby": true, "\ufeffcheck: !test -e standby": true, "check:\n  ! test -e standby": true, wide: true, "check: &hook ! false": true,
		`check: "! test -e standby"`: false, "check: |\n  ! test -e standby": false, "check: test ! -e standby": false, "zone: !!str 01": false,
	} {
		if err := os.WriteFile("config", []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if said := complaint(t, "--config config --fenced orders"); strings.Contains(said, "in quotes") != refused || strings.Contains(said, "missing") == refused {
			t.Errorf("%q: %s", text, said)
		}
	}
}
