package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// maxNamed is how many nodes or keys an error lists by name.
const maxNamed = 10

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
	return printJSON(p.stdout, value)
}

func printJSON(to io.Writer, value any) error {
	if m, ok := value.(proto.Message); ok {
		text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
		if err != nil {
			return err
		}
		value = json.RawMessage(text) // Encoding it again takes out protojson's random spaces.
	}
	return json.NewEncoder(to).Encode(value)
}

// A pagedOutput prints a list page by page, as print would have printed the whole.
type pagedOutput struct {
	*program
	field string // The one that each page has.
	begun bool
}

// page prints one that is not empty.
func (o *pagedOutput) page(page proto.Message, rows func() string) error {
	first := !o.begun
	o.begun = true
	if !o.JSON {
		return o.print(nil, rows())
	}
	var whole strings.Builder
	if err := printJSON(&whole, page); err != nil {
		return err
	}
	items := strings.TrimSuffix(whole.String(), "]}\n")
	if !first {
		items = "," + strings.TrimPrefix(items, `{"`+o.field+`":[`)
	}
	_, err := io.WriteString(o.stdout, items)
	return err
}

// end takes what to print if there was no page.
func (o *pagedOutput) end(empty proto.Message, headings *table) (err error) {
	if !o.begun {
		return o.print(empty, headings)
	} else if o.JSON {
		_, err = io.WriteString(o.stdout, "]}\n")
	}
	return err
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
type table struct {
	rows   []string
	widest []string // The cell of each column that is.
	taken  bool     // The first row is only there for its widths.
}

func newTable(headings ...string) *table {
	return &table{rows: []string{strings.Join(headings, "\t")}, widest: slices.Clone(headings)}
}

func (t *table) add(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
		if texts[i] == "" {
			texts[i] = "-"
		}
		if i < len(t.widest) && utf8.RuneCountInString(texts[i]) > utf8.RuneCountInString(t.widest[i]) {
			t.widest[i] = texts[i]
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

// take returns the rows since the last call, and forgets them. A column may grow wider from one call to the next, but never narrower.
func (t *table) take() string {
	text := t.String()
	if t.taken {
		_, text, _ = strings.Cut(text, "\n")
	}
	t.rows = []string{strings.Join(t.widest, "\t")}
	t.taken = true
	return text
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
