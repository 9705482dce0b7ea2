// Package host runs a replica. It owns the clock, the goroutines, the disks and the links to other servers, all of which the replica does without.
//
//	API ──▶ inbox ──▶ ┌──────┐ ──▶ log writer, store writer, readers, downloader
//	peers ──────────▶ │ loop │ ◀── (they report back as events)
//	API ◀──────────── └──────┘ ──▶ peers
//
// Only the loop (loop.go) touches the replica, and it waits for nothing. A process outlives its replicas: installing a snapshot, or giving up
// a disk, ends one and starts the next from the data directory. A Server lasts as long as that directory is open, and a host as long as one replica.
//
// The replica decides who holds a shard. But its decisions are safe only because this package keeps these rules:
//
//   - The replica hears that entries are stored only after the log has been synced and the sync marker has been told (writeLog).
//   - The log is never cut beyond what the store has flushed (trim).
//   - No event reaches a replica that is about to end, and the next replica starts only after the last write of the old one (hearAll, run).
//   - A verdict against the disk outranks every other reason to end a replica (carryOut). The data is then set aside, and the id given up (settle).
//   - A machine that has been resumed from an image of its memory carries out nothing more, and starts again as after a reboot (carryOut, Run).
//   - A backup is taken only from a store that has reached an index which the leader has confirmed (currentView).
//
// The package knows nothing of gRPC, HTTP or JSON, or of who may make which call. It opens the ports, and hands them to a Frontend,
// which package api implements. journal/code/host-and-api.md says why the line is there.
package host
