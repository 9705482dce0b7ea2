package cli

import (
	"fmt"
	"runtime"

	"github.com/alecthomas/kong"

	"tenure/internal/server"
)

type version struct{}

// A versionFlag is the version command, as a flag of any other.
type versionFlag bool

func (versionFlag) BeforeReset(parser *kong.Kong, p *program) error {
	if err := (version{}).Run(p); err != nil {
		return err
	}
	parser.Exit(0)
	return nil
}

func (version) Run(p *program) error {
	b := server.Build()
	return p.print(map[string]any{"version": b.Release, "oldest": b.Oldest, "newest": b.Newest, "go": runtime.Version()},
		fmt.Sprintf("tenure %s, for clusters of %s, %s", b.Release, b.Versions(), runtime.Version()))
}
