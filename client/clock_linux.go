package client

import "golang.org/x/sys/unix"

const bootClock = unix.CLOCK_BOOTTIME

const awakeClock = unix.CLOCK_MONOTONIC
