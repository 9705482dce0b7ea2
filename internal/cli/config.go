package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// settings are what a configuration file says, by the TENURE_* variable that each stands in for. So the command line comes
// first, then a variable, and then the file; and a flag that has no variable, such as a confirmation, cannot be set in one.
type settings map[string]*yaml.Node

// BeforeReset keeps the variable of a flag that is given from being read at all, since it may be one that would be refused.
// What `tenure hold` starts inherits that variable without the flag, and must start all the same.
func (p *program) BeforeReset(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		if command := parsed.Selected(); command != nil && command.Hidden && flag.Reset() != nil {
			flag.Tag.Envs = nil
		}
	}
	for _, step := range parsed.Path {
		if step.Flag != nil {
			step.Flag.Tag.Envs = nil
		}
	}
	return nil
}

// BeforeResolve checks the variables, and reads the file. It is the program's hook and not the flag's, which would miss TENURE_CONFIG.
func (p *program) BeforeResolve(parsed *kong.Context) error {
	// What `tenure hold` starts inherits its variables, and must be able to stop a database whatever has become of the file.
	if command := parsed.Selected(); command == nil || command.Hidden {
		return nil
	}
	flags := parsed.Flags()
	if err := cmp.Or(refuseUnknownVariables(os.Environ(), parsed.Model.Node), refuseLeftovers(flags)); err != nil {
		return err
	}
	flag := flags[slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == "config" })]
	path := cmp.Or(parsed.FlagValue(flag).(string), p.Config)
	if path == "" {
		return nil
	}
	s, err := readSettings(path, variablesOf(parsed.Model.Node))
	if err != nil {
		return fmt.Errorf("the configuration file %s: %w", path, err)
	}
	parsed.AddResolver(kong.ResolverFunc(s.resolve))
	return nil
}

// readSettings refuses a name that no command knows, since a misspelt setting would be a default in disguise.
func readSettings(path string, known []string) (settings, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer f.Close()
	text, err := io.ReadAll(transform.NewReader(f, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	for s, documents := (settings{}), yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if err := documents.Decode(&document); err == io.EOF {
			return s, nil
		} else if err != nil {
			return nil, err
		}
		if err := s.add(document.Content[0], known, string(text)); err != nil {
			return nil, err
		}
	}
}

func (s settings) add(lines *yaml.Node, known []string, text string) error {
	if lines.Kind != yaml.MappingNode && lines.Tag != "!!null" {
		return fmt.Errorf("line %d: write each setting in YAML, as in `data-dir: /var/lib/tenure`", lines.Line)
	}
	for line := range slices.Chunk(lines.Content, 2) {
		name, value := line[0], cmp.Or(line[1].Alias, line[1])
		variable := variableFor(name.Value)
		switch {
		case !slices.Contains(known, variable) || variable == "TENURE_CONFIG":
			return fmt.Errorf("line %d: %q is not a flag that a file may set%s", name.Line, name.Value, suggestSetting(variable, known))
		case s[variable] != nil:
			return fmt.Errorf("line %d: %s was already set on line %d", name.Line, name.Value, s[variable].Line)
		case negation.MatchString(textFrom(value, text)):
			return fmt.Errorf("line %d: YAML would drop the ! with which %s begins; put its value in quotes", value.Line, name.Value)
		case value.Tag == "!!null":
			return fmt.Errorf("line %d: %s has no value", name.Line, name.Value)
		}
		s[variable] = value
	}
	return nil
}

func suggestSetting(variable string, known []string) string {
	near := nearest(strings.Replace(variable, "TENURE_TENURE_", "TENURE_", 1), known)
	if near == "" || near == "TENURE_CONFIG" {
		return ""
	}
	return fmt.Sprintf("; did you mean %s?", strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(near, "TENURE_"), "_", "-")))
}

// To YAML a shell's negation is a tag, and the parser keeps no trace of a bare one.
var (
	negation = regexp.MustCompile(`^(&\S+\s+)?![^!]`)
	lineEnd  = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)
)

// textFrom returns the rest of the file, from where a node begins.
func textFrom(node *yaml.Node, text string) string {
	lines := lineEnd.Split(text, node.Line)
	rest := []rune(lines[len(lines)-1])
	return string(rest[min(node.Column-1, len(rest)):])
}

// resolve returns the text as it was written, for the flag's own parser: to YAML, a zone named 01 is the number 1.
func (s settings) resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	for _, variable := range flag.Envs {
		value := s[variable]
		if _, set := os.LookupEnv(variable); set || value == nil {
			continue
		}
		if value.Kind == yaml.ScalarNode {
			return value.Value, nil
		}
		var items []string
		if !flag.IsSlice() || value.Decode(&items) != nil {
			return nil, fmt.Errorf("line %d of the configuration file has a list or a map; if it is text, put it in quotes", value.Line)
		}
		return items, nil
	}
	return nil, nil
}
