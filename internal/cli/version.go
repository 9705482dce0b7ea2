package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"tenure/internal/core/wire"
	"tenure/internal/storage/datadir"
)

// packaged is set by the Makefile, so that the program and its package agree. Under `go install` it is empty.
var packaged string

type version struct{}

func (version) Run(p *program) error {
	release := cmp.Or(packaged, "(unknown)")
	if build, ok := debug.ReadBuildInfo(); ok && packaged == "" {
		release = build.Main.Version
	}
	return p.print(map[string]any{"version": release, "format": wire.Version, "data_format": datadir.Format, "go": runtime.Version()},
		fmt.Sprintf("tenure %s, format %d, data format %d, %s", release, wire.Version, datadir.Format, runtime.Version()))
}
