package cli

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// A configFile is the flag that names a file of settings.
type configFile string

// settings are the values of flags, by name. The file is a stand-in for the TENURE_* variables, with the same
// one name for each flag, so the command line comes first, then a variable, and then the file.
type settings map[string]yaml.Node

// BeforeResolve reads the file. It is the program's hook and not the flag's, which would miss TENURE_CONFIG.
func (p *program) BeforeResolve(parsed *kong.Context) error {
	flags := parsed.Flags()
	flag := flags[slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == "config" })]
	path := cmp.Or(parsed.FlagValue(flag).(configFile), p.Config)
	if path == "" {
		return nil
	}
	s, err := readSettings(string(path), parsed.Model)
	if err != nil {
		return fmt.Errorf("the configuration file %s: %w", path, err)
	}
	parsed.AddResolver(kong.ResolverFunc(s.resolve))
	return nil
}

// readSettings refuses a name that no command knows, since a misspelt setting would be a default in disguise.
func readSettings(path string, commands *kong.Application) (s settings, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := yaml.Unmarshal(text, &s); err != nil {
		return nil, err
	}
	known := settable(commands.Node)
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("line %d: %q is not a flag that a file may set", s[name].Line, name)
		}
	}
	return s, nil
}

// standing reports whether a flag goes by its bare name, which all commands share, and so may be set for all of them. The others
// confirm something, or say what to destroy or to allow: `prefix` in a file is meant for lists, and must not reach `meta delete`.
func standing(flag *kong.Flag) bool {
	return slices.Contains(flag.Envs, "TENURE_"+strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_")))
}

// settable returns the standing flags of a command and of those under it.
func settable(command *kong.Node) (names []string) {
	for _, flag := range command.Flags {
		if standing(flag) && flag.Name != "config" {
			names = append(names, flag.Name)
		}
	}
	for _, child := range command.Children {
		names = append(names, settable(child)...)
	}
	return names
}

func (s settings) resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	value, found := s[flag.Name]
	if !found || !standing(flag) || slices.ContainsFunc(flag.Envs, isSet) {
		return nil, nil
	}
	if value.Kind == yaml.SequenceNode {
		var items []any
		err := value.Decode(&items)
		return items, err
	}
	var text string // As it was written, for the flag's own parser.
	err := value.Decode(&text)
	return text, err
}

func isSet(variable string) bool {
	_, set := os.LookupEnv(variable)
	return set
}
