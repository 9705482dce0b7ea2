package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"tenure/internal/core/wire"
)

// packaged is set by the Makefile, so that the program and its package agree. Under `go install` it is empty.
var packaged string

func release() string {
	if build, ok := debug.ReadBuildInfo(); ok && packaged == "" {
		return build.Main.Version
	}
	return cmp.Or(packaged, "(unknown)")
}

type version struct{}

func (version) Run(p *program) error {
	return p.print(map[string]any{"version": release(), "format": wire.Version, "data_format": wire.Version, "oldest_format": wire.Oldest, "go": runtime.Version()},
		fmt.Sprintf("tenure %s, format %d, data format %[2]d, %s; serves clusters at %s", release(), wire.Version, runtime.Version(), wire.Build().Versions()))
}
