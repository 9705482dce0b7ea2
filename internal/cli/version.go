package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"tenure/internal/core/wire"
	"tenure/internal/storage/datadir"
)

type version struct{}

func (version) Run(p *program) error {
	release := "(unknown)"
	if build, ok := debug.ReadBuildInfo(); ok {
		release = build.Main.Version
	}
	return p.print(map[string]any{"version": release, "format": wire.Version, "data_format": datadir.Format, "go": runtime.Version()},
		fmt.Sprintf("tenure %s, format %d, data format %d, %s", release, wire.Version, datadir.Format, runtime.Version()))
}
