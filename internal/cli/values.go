package cli

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"

	"tenure/internal/network/hostport"
)

// asTyped reads values as people type them. A field chooses one of the named kinds with a tag, such as `type:"size"`.
var asTyped = []kong.Option{
	kong.TypeMapper(reflect.TypeFor[time.Duration](), one(parseDuration)),
	kong.PostBuild(readByPlaceholder),
	kong.NamedMapper("size", one(parseSize)),
	kong.NamedMapper("rate", one(func(text string) (int64, error) { return parseSize(strings.TrimSuffix(text, "/s")) })),
	kong.NamedMapper("address", one(hostport.Parse)),
	kong.NamedMapper("addresses", several(hostport.Split, hostport.Parse)),
	kong.NamedMapper("names", several(hostport.Split, verbatim)),
	kong.NamedMapper("whole", several(func(text string) []string { return []string{text} }, verbatim)),
}

func verbatim(text string) (string, error) { return text, nil }

func one[T any](parse func(string) (T, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue("a")
		if err != nil {
			return err
		}
		value, err := parse(strings.TrimSpace(token.String()))
		target.Set(reflect.ValueOf(value))
		return err
	}
}

// several takes a flag's one value, or all of the arguments. Each may be a list.
func several(split func(string) []string, parse func(string) (string, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		for more := true; more; more = ctx.Value.Flag == nil && ctx.Scan.Peek().IsValue() {
			token, err := ctx.Scan.PopValue("a")
			if err != nil {
				return err
			}
			// As from a shell variable that is not set. To pass over it would reshape to fewer voters than were meant.
			if ctx.Value.Flag == nil && strings.TrimSpace(token.String()) == "" {
				return errors.New("an argument is empty")
			}
			items, apart := token.Value.([]string) // As those of a configuration file's list are.
			if !apart {
				items = split(token.String())
			}
			for _, text := range items {
				item, err := parse(text)
				if err != nil {
					return err
				}
				target.Set(reflect.Append(target, reflect.ValueOf(item)))
			}
		}
		return nil
	}
}

// readByPlaceholder gives every flag that the help shows as a path or a command the parser for that.
func readByPlaceholder(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		switch flag, ok := node.(*kong.Flag); {
		case !ok || flag.Target.Kind() != reflect.String:
		case isPath(flag):
			flag.Mapper = untrimmed(parsePath)
		case flag.PlaceHolder == "COMMAND":
			flag.Mapper = untrimmed(parseHook)
		}
		return next(nil)
	})
}

func isPath(flag *kong.Flag) bool {
	return slices.Contains([]string{"DIR", "FILE", "PATH"}, flag.PlaceHolder)
}

func untrimmed(parse func(string) (string, error)) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("string", &text); err != nil {
			return err
		}
		text, err := parse(text)
		target.SetString(text)
		return err
	}
}

// parseHook refuses a command that would succeed and do nothing, or that would be taken for none, and one that no shell could run.
func parseHook(command string) (string, error) {
	trimmed := strings.TrimSpace(command)
	switch {
	case trimmed == "" || trimmed[0] == '#' && !strings.Contains(trimmed, "\n"):
		return "", errors.New("the command is empty, as from a variable that is not set; give one, or leave the setting out")
	case strings.HasSuffix(command, "\r"):
		return "", fmt.Errorf("%q ends in a carriage return, which the shell would take for part of its last word; save the file with Unix's line ends", command)
	case quoted.MatchString(trimmed) && strings.Contains(trimmed, " "):
		if _, err := exec.LookPath(os.ExpandEnv(strings.Trim(trimmed, `"'`))); err != nil {
			return "", fmt.Errorf("the quotes around %s would make all of it one program's name; take them out", trimmed)
		}
	}
	return command, nil
}

// parsePath refuses characters that were probably not meant to be part of a path. It does not tidy the path, since data may be there
// already.
func parsePath(path string) (string, error) {
	what := leftoverIn(path)
	if strings.HasPrefix(path, "$") {
		what = "a variable that nothing has expanded"
	}
	if what == "" {
		return expandHome(path)
	}
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("the path %q has %s; take that out", path, what)
	}
	if filepath.IsAbs(path) { // Somebody has made it, and it can mean nothing else.
		return path, nil
	}
	return "", fmt.Errorf("the path %q has %s, but something of that name is here; move it to where it was meant to be and correct the path, or write the path in full", path, what)
}

// expandHome reads a leading ~. No shell does so in a file, in a unit's variable, or after an =.
func expandHome(path string) (string, error) {
	if first, _, _ := strings.Cut(path, "/"); first == "~" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("%q begins with ~, but %w; write the path in full", path, err)
		}
		if _, err := os.Stat(path); err == nil { // To look elsewhere would be to start a server without its data.
			return "", fmt.Errorf("%q could mean the home folder, or the folder named ~ that is here; write the path in full, or begin it with ./", path)
		}
		path = home + path[1:]
	} else if strings.HasPrefix(first, "~") {
		return "", fmt.Errorf("%q may mean another user's home; write the path in full, or begin it with ./", path)
	}
	return path, nil
}

func parseDuration(text string) (time.Duration, error) {
	d, err := str2duration.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration with its unit, such as 12h, 90d, 10s or 500ms", text)
	}
	return d, nil
}

func parseSize(text string) (int64, error) {
	n, err := humanize.ParseBytes(text)
	switch {
	case strings.HasPrefix(text, "-"):
		return 0, fmt.Errorf("%q is a size, and cannot be negative", text)
	case strings.Contains(text, ","): // The library would take 1,5GiB for 15.
		return 0, fmt.Errorf("the comma in %q could mean two things; write 1500MiB or 1.5GiB", text)
	case err != nil || n > math.MaxInt64:
		return 0, fmt.Errorf("%q is not a size in bytes, such as 500MiB or 2GB", text)
	}
	return int64(n), nil
}
