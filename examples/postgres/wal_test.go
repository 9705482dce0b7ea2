//go:build linux

package main

import (
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"testing"
)

const size, length = 16 * pageSize, 64 // Of writeWAL's segment, and of each of its records.

// writeWAL writes a segment with a record on each of its first four pages, and lets harm change it.
func writeWAL(t *testing.T, harm func(segment []byte)) {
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
}

// seemsDamaged takes recovery to have stopped after the first record.
func seemsDamaged(t *testing.T, harm func(segment []byte)) bool {
	writeWAL(t, harm)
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
	const end, second, third = firstPageHeader + length, pageSize, 2 * pageSize
	// last has the first record followed by one of that many bytes, of which the second page has the rest.
	last := func(bytes uint32) func([]byte) {
		return func(s []byte) {
			clear(s[second+pageHeader:])
			native.PutUint32(s[end:], bytes)
			native.PutUint16(s[second+2:], continues)
			native.PutUint32(s[second+16:], bytes-(pageSize-end))
		}
	}
	for name, test := range map[string]struct {
		harm  func([]byte)
		had   lsn
		short bool
	}{
		"nothing is missing":                    {func(s []byte) { clear(s[end:]) }, end, false},
		"three records are zeros":               {func(s []byte) { clear(s[end:]) }, third + pageSize + end, true},
		"so are whole pages":                    {func(s []byte) { clear(s[end:]) }, third, true},
		"the last record is damaged":            {last(pageSize), second + end + pageHeader, true},
		"and ends with a page":                  {last(third - end - pageHeader), third, true},
		"the last record was never whole":       {last(4 * pageSize), third, false},
		"but some of it that had come has gone": {last(4 * pageSize), third + pageSize, true},
	} {
		t.Run(name, func(t *testing.T) {
			writeWAL(t, test.harm)
			if short, err := fallsShort(history{{}}, size+end, size+test.had); short != test.short || err != nil {
				t.Errorf("short: %v, %v", short, err)
			}
		})
	}
}

// The second record ended with the first page, and now says that it is a page longer.
func TestALastRecordWhoseLengthIsDamagedIsToldFromATornOne(t *testing.T) {
	const end = firstPageHeader + length
	writeWAL(t, func(s []byte) {
		clear(s[pageSize:])
		native.PutUint32(s[end:], pageSize-end+pageSize)
	})
	if short, err := fallsShort(history{{}}, size+end, size+pageSize); err != nil {
		t.Fatal(err)
	} else if !short {
		t.Errorf("a record is lost, and the node is not in doubt")
	}
}

// The second record begins as PostgreSQL's do, and the node had acknowledged the first page.
func TestATornRecordIsToldByTheLengthsOfItsParts(t *testing.T) {
	const end = firstPageHeader + length
	const whole, long = pageSize - end, 3 * pageSize
	mainData := func(bytes uint32) []byte { return native.AppendUint32([]byte{254}, bytes) }
	image := slices.Concat([]byte{0, 0x10, 0, 0}, native.AppendUint16(nil, pageSize), make([]byte, 3+12+4))
	for name, test := range map[string]struct {
		length  uint32
		headers []byte
		short   bool
	}{
		"it is torn":                       {long, mainData(long - recordHeader - 5), false},
		"it is torn, and has a page image": {recordHeader + uint32(len(image)) + pageSize, image, false},
		"it was whole":                     {long, mainData(whole - recordHeader - 5), true},
		"and one bit has flipped":          {whole | 1<<13, mainData(whole - recordHeader - 5), true},
		"its headers are damaged too":      {long, []byte{100}, true},
	} {
		t.Run(name, func(t *testing.T) {
			writeWAL(t, func(s []byte) {
				clear(s[pageSize:])
				native.PutUint32(s[end:], test.length)
				native.PutUint64(s[end+8:], size+firstPageHeader)
				copy(s[end+recordHeader:], test.headers)
			})
			if short, err := fallsShort(history{{}}, size+end, size+pageSize); short != test.short || err != nil {
				t.Errorf("short: %v, %v", short, err)
			}
		})
	}
}
