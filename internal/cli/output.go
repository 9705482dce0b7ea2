package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// print writes a command's result: the value as one line of JSON for scripts, or else the parts, each
// on lines of its own.
func (p *program) print(value any, parts ...any) error {
	if !p.JSON {
		for _, part := range parts {
			if _, err := fmt.Fprintln(p.stdout, part); err != nil {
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
	return json.NewEncoder(p.stdout).Encode(value)
}

// say tells a person what is going on. It uses stderr, so that stdout is only ever the result.
func (p *program) say(format string, args ...any) { fmt.Fprintf(p.stderr, format+"\n", args...) }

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
		texts[i] = fmt.Sprint(cell)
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

// count returns "1 shard" or "2 shards".
func count[N int | uint32](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
