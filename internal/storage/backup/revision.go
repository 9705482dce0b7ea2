package backup

import (
	"io"

	"tenure/internal/core/wire"
	"tenure/internal/frame"
)

// RevisionOf reads only the start of a file. It returns the revision that the backup claims, or zero if it is no backup.
func RevisionOf(file io.Reader) uint64 {
	line, header := make([]byte, len(firstLine)), new(wire.BackupHeader)
	if _, err := io.ReadFull(file, line); err != nil || string(line) != firstLine || frame.ReadMessage(file, header) != nil {
		return 0
	}
	return header.Revision
}
