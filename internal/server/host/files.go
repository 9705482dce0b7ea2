package host

import (
	"syscall"

	"tenure/internal/storage/store"
)

const (
	// maxHeldBytes is what all callers together may make a server hold: their connections, the messages that they have begun, and the answers that
	// they have not taken. It is enough for 5,000 connections of gRPC.
	maxHeldBytes = 384 << 20

	// reservedFiles are kept from callers' connections, for the disks and the other servers: 1,024 for HTTP, 256 for strangers at the Raft port, 512
	// for the state and 74 for the log. That leaves 182 for links, snapshots and files that are being written.
	reservedFiles = 2048

	// A process that may open ampleFiles lets its state have ampleStateFiles, so that a cold read seldom has to open one.
	ampleFiles      = 1 << 16
	ampleStateFiles = 4000
)

func fileLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<17))
}

func stateFiles() int {
	if fileLimit() >= ampleFiles {
		return ampleStateFiles
	}
	return store.DefaultOpenFiles
}

func maxConnections() int {
	files := fileLimit()
	return max(files/2, files-reservedFiles-(stateFiles()-store.DefaultOpenFiles))
}
