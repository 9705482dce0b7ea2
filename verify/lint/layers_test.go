package lint

import (
	"go/token"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

// The folders at the top of internal are layers, and the Go client is one more. Each may import only those that are listed for it.
func TestEachLayerKnowsOnlyThoseBelowIt(t *testing.T) {
	const client = "tenure/client"
	in := func(names ...string) (paths []string) {
		for _, name := range names {
			paths = append(paths, "tenure/internal/"+name)
		}
		return paths
	}
	knows := map[string][]string{
		"tenure/internal/core":     nil,
		"tenure/internal/process":  nil,
		"tenure/internal/network":  in("core", "process"),
		"tenure/internal/storage":  in("core", "process", "network"),
		"tenure/internal/server":   in("core", "process", "network", "storage"),
		client:                     in("core", "process", "network"),
		"tenure/internal/database": append(in("core", "process", "network"), client),
		"tenure/internal/cli":      append(in("core", "process", "network", "storage", "server", "database"), client),
	}
	folders, err := os.ReadDir("../../internal")
	if err != nil {
		t.Fatal(err)
	}
	for _, folder := range folders {
		if _, placed := knows["tenure/internal/"+folder.Name()]; !placed {
			t.Errorf("internal/%s is not one of the layers; put it in one, or give it a place here", folder.Name())
		}
	}
	layers := slices.Collect(maps.Keys(knows))
	for layer, below := range knows {
		for _, pkg := range packagesUnder(t, layer) {
			for _, path := range importsOf(t, pkg) {
				if under(layers, path) && !under([]string{layer}, path) && !under(below, path) {
					t.Errorf("%s imports %s", pkg, path)
				}
			}
		}
	}
}

// The host has the loop and the disks, and leaves callers' protocols to the API. This follows its imports through every package of this module
// but the generated contract, which has its gRPC stubs beside its messages. It does not look inside other modules.
func TestTheHostKnowsNoGRPCOrHTTP(t *testing.T) {
	const host, contract = "tenure/internal/server/host", "tenure/api/tenure/v1"
	forbidden := []string{"tenure/internal/server/api", "google.golang.org/grpc", "net/http", "golang.org/x/net/http2", "github.com/prometheus"}
	reached := []string{host}
	for i := 0; i < len(reached); i++ {
		for _, path := range importsOf(t, reached[i]) {
			switch {
			case under(forbidden, path):
				t.Errorf("the host depends on %s, which %s imports", path, reached[i])
			case strings.HasPrefix(path, "tenure/") && path != contract && !slices.Contains(reached, path):
				reached = append(reached, path)
			}
		}
	}
}

// The API has the store only as a view that the host has given it, for a backup. So it cannot write to a disk behind the host's back.
func TestTheAPIOpensNoDiskAndNoLink(t *testing.T) {
	forbidden := []string{
		"tenure/internal/storage/datadir", "tenure/internal/storage/disk", "tenure/internal/storage/raftlog",
		"tenure/internal/storage/snapshot", "tenure/internal/storage/syncmarker", "tenure/internal/server/transport",
	}
	for _, path := range importsOf(t, "tenure/internal/server/api") {
		if under(forbidden, path) {
			t.Errorf("the API imports %s", path)
		}
	}
}

// importsOf leaves out what only the package's tests import.
func importsOf(t *testing.T, pkg string) (paths []string) {
	for _, file := range parse(t, token.NewFileSet(), pkg) {
		for _, spec := range file.Imports {
			paths = append(paths, pathOf(spec))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
