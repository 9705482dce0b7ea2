package client

import "golang.org/x/sys/unix"

const bootClock = unix.CLOCK_MONOTONIC_RAW // On Darwin it counts through sleep.

const awakeClock = unix.CLOCK_UPTIME_RAW
