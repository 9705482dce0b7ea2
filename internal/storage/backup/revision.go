package backup

import (
	"errors"
	"io"
	"io/fs"

	"tenure/internal/core/wire"
	"tenure/internal/frame"
)

// RevisionOf reads only the start of a file. It returns the revision that the backup claims, or zero if it is no backup.
func RevisionOf(file io.Reader) (uint64, error) {
	line, header := make([]byte, len(firstLine(format))), new(wire.BackupHeader)
	_, err := io.ReadFull(file, line)
	if err == nil && knownFormat(line) {
		err = frame.ReadMessage(file, header)
	}
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
		return 0, err
	}
	return header.Revision, nil
}
