package client

import "golang.org/x/sys/unix"

const leaseClock = unix.CLOCK_BOOTTIME

const awakeClock = unix.CLOCK_MONOTONIC
