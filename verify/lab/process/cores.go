package process

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Cores lists the cores on which this process may run.
func Cores() []int {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil
	}
	var cores []int
	for c := 0; len(cores) < set.Count(); c++ {
		if set.IsSet(c) {
			cores = append(cores, c)
		}
	}
	return cores
}

// A Seating divides a machine's cores between the servers and the fleet. Each server is confined to
// one seat, which caps it without the stalls of a quota. Seats do not overlap, but servers share them
// when there are too few.
type Seating struct {
	Seats [][]int
	Fleet []int
}

// fleetShare keeps one core in this many for the fleet, which costs about as much as the servers that
// answer it, and voids the run if it falls behind.
const fleetShare = 4

// Seat plans for so many servers of perServer cores each, of which voters run from the start.
func Seat(cores []int, voters, servers, perServer int) Seating {
	perServer = min(perServer, len(cores))
	seats := min(servers, (len(cores)-(len(cores)+fleetShare-1)/fleetShare)/perServer)
	s := Seating{Fleet: cores[seats*perServer:]}
	if seats < voters {
		// There is no room to keep them apart, so all of them get the whole machine to spread over.
		seats, s.Fleet = len(cores)/perServer, cores
	}
	s.Seats = slices.Collect(slices.Chunk(cores[:seats*perServer], perServer))
	return s
}
