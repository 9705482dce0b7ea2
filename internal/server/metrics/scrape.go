package metrics

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Buckets double from 125 µs to 2.048 s, which is just past the longest that a call may take.
const (
	firstBound = 125 * time.Microsecond
	bounds     = 15
)

// A histogram finds its bucket by arithmetic, where the library's searches and then loops on a
// compare-and-swap. The server's loop feeds it 70,000 times a second.
type histogram struct {
	counts [bounds + 1]atomic.Uint64 // The last has no bound.
	sum    atomic.Int64
}

func (h *histogram) observe(d time.Duration) {
	h.counts[min(bits.Len64(uint64((d-1)/firstBound)), bounds)].Add(1)
	h.sum.Add(int64(d))
}

// A scrape takes one sample after another. Labels are names and values by turns.
type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

func (s scrape) flag(name, help string, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	s.gauge(name, help, value, labels...)
}

func (s scrape) counter(name, help string, value uint64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

func (s scrape) histogram(name, help string, h *histogram, labels ...string) {
	buckets, total := map[float64]uint64{}, uint64(0)
	for i := range bounds {
		total += h.counts[i].Load()
		buckets[(firstBound << i).Seconds()] = total
	}
	total += h.counts[bounds].Load()
	s <- prometheus.MustNewConstHistogram(describe(name, help, labels), total, time.Duration(h.sum.Load()).Seconds(), buckets)
}

func describe(name, help string, labels []string) *prometheus.Desc {
	named := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("tenure_"+name, help, nil, named)
}
