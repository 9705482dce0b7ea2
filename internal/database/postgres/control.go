package postgres

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"os"
)

// A state is what a server was doing when it last wrote global/pg_control.
type state uint32

const (
	_ state = iota
	shutDown
	shutDownInRecovery
	shuttingDown
	inCrashRecovery
	inArchiveRecovery
	inProduction
)

// wasStandbys reports whether the data last ran as a standby, and is past any crash recovery.
func (s state) wasStandbys() bool { return s == shutDownInRecovery || s == inArchiveRecovery }

// A control is the two parts of global/pg_control that are the same in every version. Between them is a copy of the last checkpoint.
type control struct {
	controlHead
	controlTail
}

type controlHead struct {
	System                 uint64
	Version, Catalog       uint32
	State, _               state
	Time, Checkpoint, Redo uint64
	Timeline               uint32
}

type controlTail struct {
	// The tables have changes up to Applied, so a standby cannot do without the WAL until there.
	Applied            uint64
	AppliedTimeline, _ uint32
	_, _               uint64
	_, _, _            uint32
	// Limits are those of the primary whose WAL is being replayed, in the order of limitNames.
	Limits [5]int32
	_, _   uint32
}

var errNoData = errors.New("the data directory is missing or empty")

// control reads the file until it is the same twice, since the server rewrites it in place.
func (s *server) control() (control, error) {
	for last := []byte{0}; ; {
		text, err := os.ReadFile(s.path("global/pg_control"))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return control{}, errNoData
		case err != nil:
			return control{}, err
		case bytes.Equal(text, last):
			return parseControl(text)
		}
		last = text
	}
}

// parseControl finds the tail by the sample of a floating-point number that follows it.
func parseControl(text []byte) (c control, err error) {
	const sample = 1234567
	tail := bytes.LastIndex(text, binary.NativeEndian.AppendUint64(nil, math.Float64bits(sample))) - binary.Size(c.controlTail)
	if tail < binary.Size(c.controlHead) {
		return c, errors.New("global/pg_control is damaged, or is of a version that the driver does not know")
	}
	if _, err = binary.Decode(text, binary.NativeEndian, &c.controlHead); err == nil {
		_, err = binary.Decode(text[tail:], binary.NativeEndian, &c.controlTail)
	}
	return c, err
}
