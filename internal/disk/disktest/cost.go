package disktest

import (
	"slices"
	"syscall"
	"testing"
	"time"
)

// Cost starts to measure this process. The function returned reports, under a prefix, the cores that
// it has used since and how many bytes it has written to disk for each that was asked of it.
func Cost(b *testing.B) (report func(prefix string, asked int64)) {
	usage := func() (cpu time.Duration, written int64) {
		var u syscall.Rusage
		Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Oublock * 512
	}
	start := time.Now()
	cpuBefore, writtenBefore := usage()
	return func(prefix string, asked int64) {
		cpu, written := usage()
		b.ReportMetric(float64(cpu-cpuBefore)/float64(time.Since(start)), prefix+"cores")
		b.ReportMetric(float64(written-writtenBefore)/float64(asked), prefix+"write-amp")
	}
}

// Waits is a sample of how long something took.
type Waits []time.Duration

// Time adds how long f takes.
func (w *Waits) Time(f func()) {
	start := time.Now()
	f()
	*w = append(*w, time.Since(start))
}

// Report reports the median, the tail and the longest.
func (w Waits) Report(b *testing.B, prefix string) {
	slices.Sort(w)
	for name, q := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1} {
		b.ReportMetric(w[int(q*float64(len(w)-1))].Seconds()*1000, prefix+name+"-ms")
	}
}
