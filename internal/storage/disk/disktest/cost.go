package disktest

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// ProbeSyncs shows what other work on a disk does to a log. It writes and syncs one block in dir every
// few milliseconds, until stop is called.
func ProbeSyncs(b *testing.B, dir string) (stop func() Waits) {
	f, err := vfs.Default.Create(dir+"/probe", vfs.WriteCategoryUnspecified)
	Must(b, err)
	result := make(chan Waits)
	go func() {
		defer f.Close()
		for waits, block := Waits(nil), make([]byte, 4096); ; {
			waits.Time(func() {
				if _, err := f.WriteAt(block, 0); err != nil || f.SyncData() != nil {
					b.Error("the probe's disk failed")
				}
			})
			select {
			case result <- waits:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	return func() Waits { return <-result }
}
