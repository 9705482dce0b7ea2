package backup

import (
	"io"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/embargo"
	"tenure/internal/core/state"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/store"
)

// Restore makes an empty directory into that of a spare which is seeded with a backup. It reads the
// file twice, so that a bad one is refused before anything is written. So is a wall clock that the new
// cluster's leader would refuse.
func Restore(d disk.Disk, file io.ReadSeeker, dir string, now time.Time) (Summary, error) {
	return RestoreWith(d, file, Key{}, dir, now, false)
}

// RestoreWith also takes a key, and an operator's word that nodes have had the failsafe since the backup was taken.
func RestoreWith(d disk.Disk, file io.ReadSeeker, key Key, dir string, now time.Time, hadSponsors bool) (Summary, error) {
	summary, err := Verify(file, key)
	if err != nil {
		return Summary{}, err
	}
	if _, err := embargo.RevisionAfter(summary.Revision, summary.TakenAt.Unix(), now); err != nil {
		return Summary{}, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Summary{}, err
	}
	err = datadir.Seed(d, dir, summary.version, func(s *store.Store) (digest string, err error) {
		var bans []*pb.Ban
		summary, err = read(file, key, func(all []*pb.Ban) { bans = all }, func(records []byte) error {
			return s.Update(func(w state.Writer) error { return eachRecord(records, w.Set) })
		})
		if err != nil {
			return "", err
		}
		if digest = summary.Digest; hadSponsors && !summary.HadSponsors {
			summary.HadSponsors, digest = true, digest+" (had sponsors)" // Founders must agree on this too.
		}
		return digest, s.Update(func(w state.Writer) error {
			state.Seed(w, summary.Revision, summary.TakenAt.Unix())
			state.SeedBans(w, summary.Revision, bans)
			if summary.HadSponsors {
				return state.SeedSponsors(w)
			}
			return nil
		})
	})
	return summary, err
}
