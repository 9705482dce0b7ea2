package cli

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// othersVariable matches, as NAME=VALUE, the variables that begin with TENURE_ and are rightly there although no flag has them.
var othersVariable = regexp.MustCompile(`^TENURE_(` + strings.Join([]string{
	// `tenure hold` gives these to its hooks, which may run tenure.
	`(SHARD|TOKEN|VACANT|HOLDER|HOLDER_ADDRESS|OFFERED_EPOCH|OFFERED_OFFSET)=`,
	// These belong to the project's tests, tools and examples.
	`(KNOWN|BINARY|POSTGRES|LAB|LAB_\w+)=`,
	// Kubernetes gives these to every pod, for each Service whose name is tenure or begins with it.
	`(\w+_)?(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|PORT=(tcp|udp|sctp)://|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=)`,
}, "|") + `)`)

// variableFor returns the variable that a name in a configuration file stands for.
func variableFor(name string) string {
	return "TENURE_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// refuseUnknownVariables refuses one that no command knows, since a misspelt setting would be a default in disguise.
// One in small letters may be a script's own, so it is refused only if it would be known in capitals.
func refuseUnknownVariables(environment []string, root *kong.Node) error {
	known := variablesOf(root)
	for _, setting := range slices.Sorted(slices.Values(environment)) {
		name, _, _ := strings.Cut(setting, "=")
		meant := strings.ToUpper(strings.ReplaceAll(strings.Trim(name, " \t\ufeff"), "-", "_"))
		switch {
		case slices.Contains(known, name), othersVariable.MatchString(setting):
		case !strings.HasPrefix(name, "TENURE_") && !slices.Contains(known, meant):
		case hasFlagFor(root, name):
			return fmt.Errorf("the variable %s is set, but that flag can be given only on the command line; unset it", name)
		default:
			if near := nearest(meant, known); near != "" {
				return fmt.Errorf("no command knows the variable %q; did you mean %s?", name, near)
			}
			return fmt.Errorf("no command knows the variable %q; unset it, or if it is your own, give it a name that does not begin with TENURE_", name)
		}
	}
	return nil
}

// variablesOf returns those of a command and of the commands under it.
func variablesOf(command *kong.Node) (names []string) {
	for _, flag := range command.Flags {
		names = append(names, flag.Envs...)
	}
	for _, child := range command.Children {
		names = append(names, variablesOf(child)...)
	}
	return names
}

func hasFlagFor(command *kong.Node, variable string) bool {
	return slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return variableFor(f.Name) == variable }) ||
		slices.ContainsFunc(command.Children, func(child *kong.Node) bool { return hasFlagFor(child, variable) })
}

// nearest returns the known variable that is the fewest edits away, or "" if over a third of the name after TENURE_ would have to change.
func nearest(name string, known []string) string {
	best := slices.MinFunc(known, func(a, b string) int { return edits(name, a) - edits(name, b) })
	if 3*(edits(name, best)-1) > len(name)-len("TENURE_") {
		return ""
	}
	return best
}

// edits is the Levenshtein distance.
func edits(a, b string) int {
	row := make([]int, len(b)+1)
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0]++
		for j := range len(b) {
			if a[i] != b[j] {
				diagonal++
			}
			diagonal, row[j+1] = row[j+1], min(diagonal, row[j]+1, row[j+1]+1)
		}
	}
	return row[len(b)]
}

// refuseLeftovers refuses a variable in use that still has some of the syntax of the file that it came from. systemd keeps a
// comment after a value, `docker run --env-file` keeps quotes too, and a shell keeps a carriage return.
// A path or a hook has been checked already, by rules of its own, and a password may be anything.
func refuseLeftovers(flags []*kong.Flag) error {
	for _, flag := range flags {
		if isPath(flag) || flag.PlaceHolder == "COMMAND" || flag.PlaceHolder == "PASSWORD" {
			continue
		}
		for _, name := range flag.Tag.Envs {
			value := os.Getenv(name)
			if _, isText := flag.Target.Interface().(string); !isText || flag.PlaceHolder == "ADDR" {
				value = strings.TrimSpace(value) // Its parser does the same.
			}
			if what := leftoverIn(value); what != "" {
				return fmt.Errorf("%s is %q, with %s; take that out, or if it is meant, give the value as --%s", name, value, what, flag.Name)
			}
		}
	}
	return nil
}

var (
	quoted       = regexp.MustCompile(`^("[^"]*"|'[^']*'|“.*”|‘.*’)$`)
	finalComment = regexp.MustCompile(`\s#`)
)

// leftoverIn names what a value has that was probably not meant to be part of it, or returns "".
func leftoverIn(value string) string {
	switch {
	case value != strings.TrimSpace(value):
		return "a space or a line's end around it"
	case quoted.MatchString(value):
		return "quotes around it"
	case finalComment.MatchString(value):
		return "a comment after it"
	}
	return ""
}
