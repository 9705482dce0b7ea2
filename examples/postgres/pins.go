//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
)

// cancels.go depends on two settings that a superuser may change for a role, a database or a session, whatever the command line
// says. Each setting has a *context* in the server's table of them, which says who may change it. So before the postmaster has a
// backend, the parent gives these two the context of log_destination, in the postmaster's memory. Every backend inherits that.

var pinned = []string{"log_min_messages", "update_process_title"}

// Two of PostgreSQL's contexts. In its table, a context follows the address of the setting's name.
const onlyByReload, bySuperuser = 2, 5

// pinSettings is for a postmaster that is waiting for us.
func pinSettings(postmaster int) error {
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", postmaster), os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("a process must be allowed to write its child's memory, so kernel.yama.ptrace_scope must be 0 or 1: %w", err)
	}
	defer mem.Close()
	start, data, err := staticData(postmaster, mem)
	if err != nil {
		return fmt.Errorf("read the postmaster's data: %w", err)
	}
	for _, name := range pinned {
		at, found := contextOf(name, data, mem)
		if !found {
			return fmt.Errorf("the postmaster's table of settings is not PostgreSQL %s's: it lacks %s", provenVersion, name)
		}
		if _, err := mem.WriteAt(native.AppendUint32(nil, onlyByReload), start+at); err != nil {
			return fmt.Errorf("pin %s: %w", name, err)
		}
	}
	return nil
}

// staticData are the variables that a process's program came with, and their address.
func staticData(pid int, mem *os.File) (start int64, data []byte, err error) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, nil, err
	}
	const startData, endData = 42, 43 // Among the fields that follow the program's name.
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	start, _ = strconv.ParseInt(string(fields[startData]), 10, 64) // They are digits.
	end, _ := strconv.ParseInt(string(fields[endData]), 10, 64)
	start &^= 7
	data = make([]byte, max(0, end-start))
	_, err = mem.ReadAt(data, start)
	return start, data, err
}

// contextOf finds, within the data, the context of a setting that is a superuser's.
func contextOf(name string, data []byte, mem *os.File) (at int64, found bool) {
	text := make([]byte, len(name)+1)
	for i := 8; i+4 <= len(data); i += 8 {
		if native.Uint32(data[i:]) != bySuperuser {
			continue
		}
		// What comes before may be no address.
		if _, err := mem.ReadAt(text, int64(native.Uint64(data[i-8:]))); err == nil && string(text) == name+"\x00" {
			return int64(i), true
		}
	}
	return 0, false
}
