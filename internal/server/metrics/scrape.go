package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// newHistogram has buckets that double from 125 µs to 2.048 s, which is just past the longest that a call
// may take.
func newHistogram(name, help string, labels prometheus.Labels) prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "tenure_" + name, Help: help, ConstLabels: labels, Buckets: prometheus.ExponentialBuckets(125e-6, 2, 15),
	})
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

func (s scrape) seconds(name, help string, total time.Duration, labels ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, total.Seconds())
}

func (s scrape) summary(name, help string, count uint64, sum float64, labels ...string) {
	s <- prometheus.MustNewConstSummary(describe(name, help, labels), count, sum, nil)
}

func describe(name, help string, labels []string) *prometheus.Desc {
	named := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("tenure_"+name, help, nil, named)
}
