package client

import "golang.org/x/sys/unix"

const leaseClock = unix.CLOCK_MONOTONIC_RAW // On Darwin it counts through sleep.
