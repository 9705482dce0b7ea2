package cluster

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
)

// gauge takes one sample in each second, which the judge relies on to add up the servers'.
func (s *Server) gauge(ctx context.Context) {
	rig := s.cluster.rig
	gauged, can := rig.System.(system.Gauged)
	if !can {
		return
	}
	clock.Every(ctx, time.Second, func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		g, err := gauged.Gauge(ctx, s.Server)
		if err != nil {
			return true
		}
		if g.At, g.Server = rig.Now(), s.Name; rig.Plan.Pass.Crept != nil {
			g.Disk = bytesIn(s.DataDir)
		}
		rig.Note(g)
		return true
	})
}

// bytesIn passes over files that are deleted meanwhile.
func bytesIn(dir string) (total int64) {
	_ = filepath.Walk(dir+"/", func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			total += info.Size()
		}
		return nil
	})
	return total
}
