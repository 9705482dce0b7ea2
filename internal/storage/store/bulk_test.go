package store

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"tenure/internal/core/state"
)

func TestABulkScanVisitsWhatAnOrdinaryOneDoes(t *testing.T) {
	s := create(t)
	defer s.Close()
	rng := rand.New(rand.NewPCG(1, 1))
	var view *View
	for file := range 12 { // More files of values than Pebble keeps its place in, and several windows of them.
		must(t, s.Update(func(w state.Writer) error {
			for i := range 1000 {
				key := fmt.Append(nil, "k", rng.IntN(10_000))
				if w.Set(key, bytes.Repeat(fmt.Append(nil, file, i), []int{0, 10, 100, 2000}[rng.IntN(4)])); rng.IntN(10) == 0 {
					w.Delete(key)
				}
			}
			w.Set(fmt.Append(nil, "k", file, "large"), bytes.Repeat([]byte{byte(file)}, 1<<20))
			return nil
		}))
		if file == 10 {
			view = s.View()
		}
		if file != 11 {
			must(t, s.Flush())
		}
	}
	list := func(r state.Reader, most int) (records []string) {
		must(t, r.Scan([]byte("k1"), []byte("l"), func(key, value []byte) bool {
			records = append(records, fmt.Sprint(string(key), len(value), crc32.ChecksumIEEE(value)))
			return len(records) < most
		}))
		return records
	}
	for _, most := range []int{1, 4000, 100_000} {
		if !slices.Equal(list(s.Bulk(), most), list(s, most)) || !slices.Equal(list(view.Bulk(), most), list(view, most)) {
			t.Errorf("scans of up to %d records differ", most)
		}
	}
}
