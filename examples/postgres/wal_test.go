//go:build linux

package main

import (
	"errors"
	"hash/crc32"
	"os"
	"testing"

	"tenure/verify/known"
)

// seemsDamaged writes a segment with a record on each of its first four pages, and lets harm change it.
// Recovery is taken to have stopped after the first.
func seemsDamaged(t *testing.T, harm func(segment []byte)) bool {
	const size, length = 16 * pageSize, 64
	segment := make([]byte, size)
	previous := 0
	for page := 0; page < 4*pageSize; page += pageSize {
		native.PutUint64(segment[page+8:], uint64(size+page))
		record := segment[page+firstPageHeader:][:length]
		native.PutUint32(record, length)
		native.PutUint64(record[8:], uint64(previous))
		native.PutUint32(record[20:], crc32.Update(crc32.Checksum(record[recordHeader:], castagnoli), castagnoli, record[:20]))
		previous = size + page + firstPageHeader
	}
	harm(segment)
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll(walDir, 0o700), os.WriteFile(walDir+"/00000001"+segmentNumber(size, size), segment, 0o600)); err != nil {
		t.Fatal(err)
	}
	damaged, err := goesOnAfter(history{{}}, size+firstPageHeader+length)
	if err != nil {
		t.Fatal(err)
	}
	return damaged
}

func TestDamageIsToldFromTheEndOfTheWAL(t *testing.T) {
	const second, third = pageSize, 2 * pageSize
	for name, test := range map[string]struct {
		harm    func([]byte)
		damaged bool
	}{
		"a bit has flipped":       {func(s []byte) { s[second+firstPageHeader+30]++ }, true},
		"two pages are zeros":     {func(s []byte) { clear(s[second : third+pageSize]) }, true},
		"the last record is torn": {func(s []byte) { clear(s[third+firstPageHeader+16:]) }, false},
		"the rest is left over":   {func(s []byte) { s[second+10]--; s[third+10]--; s[third+pageSize+10]-- }, false},
	} {
		t.Run(name, func(t *testing.T) {
			if got := seemsDamaged(t, test.harm); got != test.damaged {
				t.Errorf("damaged: %v", got)
			}
		})
	}
}

func TestDamageThatNothingFollowsIsToldFromTheEndOfTheWAL(t *testing.T) {
	bug := known.Bug(t, "pg-damaged-wal")
	if !seemsDamaged(t, func(s []byte) { clear(s[pageSize:]) }) {
		bug.Errorf("three records are lost, and the node is not in doubt")
	}
}
