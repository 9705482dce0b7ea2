//go:build linux

package main

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
)

// restrictModes takes away the permissions for which PostgreSQL or libpq would refuse a file. Kubernetes' fsGroup grants them
// on a whole volume at each mount. Nothing outside the node's directory is changed.
func (n *node) restrictModes(ctx context.Context) {
	const ofData, ofASecret = 0o027, 0o077
	n.restrict(".", ofData)
	serverKey, _ := n.setting(ctx, "ssl_key_file") // There may be no data yet.
	for _, secret := range []string{serverKey, os.Getenv("PGPASSFILE"), os.Getenv("PGSSLKEY")} {
		if secret != "" {
			n.restrict(secret, ofASecret)
		}
	}
}

// restrict takes a relative path to be within the data, as the server does.
func (n *node) restrict(path string, forbidden fs.FileMode) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(n.Dir, dataDir, path)
	} else if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	info, err := os.Stat(path)
	if err != nil || info.Mode()&forbidden == 0 || !strings.HasPrefix(path, n.Dir+"/") {
		return
	}
	if os.Chmod(path, info.Mode()&^forbidden) == nil { // A key that is root's may rightly be its group's too. If not, the server says so.
		slog.Warn("took away permissions that PostgreSQL refuses", "path", path, "was", info.Mode())
	}
}
