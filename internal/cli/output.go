package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// print writes a command's result: the value as one line of JSON for scripts, or else the parts, each
// on lines of its own.
func (p *program) print(value any, parts ...any) error {
	if !p.JSON {
		for _, part := range parts {
			if _, err := fmt.Fprintln(p.stdout, printableLines(fmt.Sprint(part))); err != nil {
				return err
			}
		}
		return nil
	}
	if m, ok := value.(proto.Message); ok {
		text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
		if err != nil {
			return err
		}
		value = json.RawMessage(text) // Encoding it again takes out protojson's random spaces.
	}
	text, err := json.Marshal(value)
	if err == nil {
		_, err = fmt.Fprintln(p.stdout, printable(string(text)))
	}
	return err
}

// printable spells out what a terminal would obey instead of showing. Keys, and whatever answers at an address, may have
// anything in them. It uses JSON's escapes, so JSON keeps its meaning.
func printable(text string) string {
	var shown strings.Builder
	for _, r := range text {
		if unicode.IsGraphic(r) {
			shown.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&shown, `\u%04x`, unit)
		}
	}
	return shown.String()
}

func printableLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}

// printValue writes a value's bytes as they are, unless that is to a terminal.
func (p *program) printValue(value []byte) error {
	if file, ok := p.stdout.(*os.File); ok && isTerminal(file) {
		value = []byte(printableLines(string(value)))
	}
	_, err := p.stdout.Write(value)
	return err
}

func isTerminal(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// say tells a person what is going on. It uses stderr, so that stdout is only ever the result.
func (p *program) say(format string, args ...any) {
	fmt.Fprintln(p.stderr, printableLines(fmt.Sprintf(format, args...)))
}

func (p *program) warn(warnings []string) {
	for _, warning := range warnings {
		p.say("warning: %s", warning)
	}
}

// A narrator reports on a wait without filling the screen.
type narrator struct {
	*program
	stage, line string
	saidAt      time.Time
}

// update says a new stage at once, and new details of the same stage once a second.
func (n *narrator) update(stage, details string) {
	line := stage + details
	if stage != n.stage || line != n.line && time.Since(n.saidAt) >= time.Second {
		n.stage = stage
		n.line = line
		n.saidAt = time.Now()
		n.say("%s", line)
	}
}

// A table has aligned columns, and a dash in each empty cell so that awk can count them.
type table struct{ rows []string }

func newTable(headings ...string) *table { return &table{rows: []string{strings.Join(headings, "\t")}} }

func (t *table) add(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
		if texts[i] == "" {
			texts[i] = "-"
		}
	}
	t.rows = append(t.rows, strings.Join(texts, "\t"))
}

func (t *table) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, strings.Join(t.rows, "\n"))
	w.Flush()
	return text.String()
}

// words turns the name of a constant, such as CATCHING_UP, into "catching up".
func words(constant fmt.Stringer) string {
	return strings.ToLower(strings.ReplaceAll(constant.String(), "_", " "))
}

// clockTime is in the local zone, and has no space in it.
func clockTime(t *timestamppb.Timestamp) string { return t.AsTime().Local().Format(time.RFC3339) }

// brief rounds a duration to what a person would say.
func brief(d time.Duration) string {
	switch {
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < time.Minute:
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}

// count returns "1 shard" or "2 shards".
func count[N int | uint32](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
