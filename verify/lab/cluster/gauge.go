package cluster

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
)

// gauge takes one sample in each second, which the judge relies on to add up the servers'.
func (s *Server) gauge(ctx context.Context) {
	rig := s.cluster.rig
	gauged, can := rig.System.(system.Gauged)
	if !can || rig.Plan.Pass.Crept == nil {
		return
	}
	clock.Every(ctx, time.Second, func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if n, err := gauged.Goroutines(ctx, s.Server); err == nil {
			rig.Note(history.Gauge{At: rig.Now(), Server: s.Name, Goroutines: n, Disk: bytesIn(s.DataDir)})
		}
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
