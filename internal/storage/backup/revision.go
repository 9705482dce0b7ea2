package backup

import (
	"errors"
	"io"

	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
)

// RevisionOf reads only the start of a file. It returns the revision that the backup claims, or zero if it is no backup.
// It takes one from before there was a key. One that the key does not open is an error, since it may be whole.
func RevisionOf(file io.Reader, key Key) (uint64, error) {
	line, header := make([]byte, len(firstLine(format))), new(wire.BackupHeader)
	file, _, err := key.decrypt(file)
	if err == nil {
		_, err = io.ReadFull(file, line)
	}
	if err == nil && knownFormat(line) {
		err = frame.ReadMessage(file, header)
	}
	if unreadable(err) || errors.Is(err, ErrNoKey) || errors.Is(err, ErrWrongKey) {
		return 0, err
	}
	return header.Revision, nil
}
