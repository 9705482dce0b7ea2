// Package metrics shows one server to Prometheus.
//
// Most figures are read at each scrape from the status that the server has last published, and cost
// nothing in between. The rest are counted as they happen, without a lock: a scrape never holds up
// the server's loop. Only the leader reports on the cluster as a whole. docs/operate/production.md lists the
// main figures, and deploy/alerts.yml says which are worth waking somebody for.
package metrics

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/server/problems"
)

// A Reading is what a server can say of itself at any moment.
type Reading struct {
	*replica.Status
	Sessions, Watchers int
	// How much of the budget for watchers, lists and backups has gone on news, on bulk and on etcd's API.
	NewsTime, BulkTime, EtcdTime time.Duration
	// When its certificate expires; zero for plain text.
	Expires time.Time
	// When it was last told of a whole backup, in Unix seconds.
	BackedUpAt int64
}

// Metrics are those of one server. They are safe for concurrent use.
type Metrics struct {
	read             func() Reading
	waits            [pb.Classes]prometheus.Histogram
	inbox            [pb.Classes]prometheus.Histogram
	reading, writing prometheus.Histogram
	syncs            prometheus.Histogram
	turns            prometheus.Histogram
	used             prometheus.Histogram
	refusals         map[pb.Reason]*atomic.Uint64
}

// New returns metrics that call read once for each scrape.
func New(read func() Reading) *Metrics {
	m := &Metrics{read: read, refusals: map[pb.Reason]*atomic.Uint64{}}
	for reason := range pb.Reason_name {
		m.refusals[pb.Reason(reason)] = new(atomic.Uint64)
	}
	delete(m.refusals, pb.Reason_REASON_UNSPECIFIED)
	for class, name := range classNames {
		m.waits[class] = newHistogram("wait_seconds", "Time from reading a call to answering it, for this server's own callers.", prometheus.Labels{"class": name})
		m.inbox[class] = newQueueDelay("inbox", name)
	}
	m.reading = newQueueDelay("read", "all")
	m.writing = newQueueDelay("write", "all")
	m.syncs = newHistogram("log_sync_seconds", "Time to write and sync a batch of log entries.", nil)
	m.turns = newHistogram("loop_turn_seconds", "Time for one turn of the server's loop. The rate of the sum is how busy the loop is.", nil)
	m.used = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "tenure_lease_used_ratio", Help: "How much of its time a node had used up when it was renewed. At 1 its leases lapse.",
		Buckets: []float64{0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 0.99},
	})
	return m
}

// Replied counts the answers among the replies.
func (m *Metrics) Replied(replies []replica.Reply) {
	for i := range replies {
		if r := &replies[i]; r.Answer != nil {
			m.waits[r.Kind.Class].Observe(r.Waited.Seconds())
			if r.UsedPercent > 0 {
				m.used.Observe(float64(r.UsedPercent) / 100)
			}
			if refusal := r.Answer.GetRefusal(); refusal != nil {
				m.Refused(refusal)
			}
		}
	}
}

// Refused counts a refusal that did not come from the replica.
func (m *Metrics) Refused(refusal *pb.Refusal) {
	// A newer leader may relay a reason that this server has never heard of.
	if count := m.refusals[refusal.Reason]; count != nil {
		count.Add(1)
	}
}

func newQueueDelay(queue, class string) prometheus.Histogram {
	return newHistogram("queue_delay_seconds", "Samples of how long a queue keeps a call: to be read from its socket, to be taken from the inbox, or for its answer to be written.",
		prometheus.Labels{"queue": queue, "class": class})
}

// TookIn counts the wait of the oldest call in one intake.
func (m *Metrics) TookIn(class pb.Class, waited time.Duration) {
	m.inbox[class].Observe(waited.Seconds())
}

// Lagging counts how far behind the sockets are at one moment.
func (m *Metrics) Lagging(reading, writing time.Duration) {
	m.reading.Observe(reading.Seconds())
	m.writing.Observe(writing.Seconds())
}

// Synced counts one write and sync of the log.
func (m *Metrics) Synced(took time.Duration) { m.syncs.Observe(took.Seconds()) }

// Turned counts one turn of the loop.
func (m *Metrics) Turned(took time.Duration) { m.turns.Observe(took.Seconds()) }

// Handler serves the metrics, with those of the process and the Go runtime.
func (m *Metrics) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{m}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// A collector describes nothing in advance, because what a server reports depends on whether it leads.
type collector struct{ *Metrics }

func (collector) Describe(chan<- *prometheus.Desc) {}

var classNames = [pb.Classes]string{pb.Renewals: "renewals", pb.Grants: "grants", pb.Metadata: "metadata"}

func (c collector) Collect(to chan<- prometheus.Metric) {
	s := scrape(to)
	reading := c.read()
	for class := range pb.Classes {
		c.waits[class].Collect(to)
		c.inbox[class].Collect(to)
	}
	c.reading.Collect(to)
	c.writing.Collect(to)
	c.syncs.Collect(to)
	c.turns.Collect(to)
	c.used.Collect(to)
	for reason, count := range c.refusals {
		s.counter("refusals_total", "Calls refused.", count.Load(), "reason", reason.String())
	}
	s.server(reading)
	s.load(reading.Load)
	s.failovers(reading.Failovers)
	if reading.Cluster != nil {
		s.cluster(reading.Cluster)
		s.fleet(reading.Cluster)
		s.upkeep(reading.Cluster)
	}
}

func (s scrape) server(r Reading) {
	d := r.Description
	for stage := pb.Description_SPARE; stage <= pb.Description_RETIRED; stage++ {
		s.flag("stage", "Where this server is in its life.", d.Stage == stage, "stage", strings.ToLower(stage.String()))
	}
	s.flag("is_leader", "Whether this server is the leader in office.", r.Cluster != nil)
	s.flag("has_leader", "Whether this server knows of a leader.", d.Leader != "")
	s.flag("disk_stalled", "Whether a read or a write has been waiting for this server's disk for too long.", r.Stalled)
	s.gauge("configuration", "The number of the newest configuration that this server has heard of.", float64(d.Configuration.GetNumber()))
	s.gauge("sessions", "Open sessions, and unary calls that are waiting for an answer.", float64(r.Sessions))
	s.gauge("watchers", "Open watches, those of routers included.", float64(r.Watchers))
	for class, used := range map[string]time.Duration{"news": r.NewsTime, "bulk": r.BulkTime, "etcd": r.EtcdTime} {
		s.seconds("watch_budget_seconds_total", "Use of the budget for watchers, lists, backups and etcd's API, which is one a second.", used, "class", class)
	}
	s.counter("leader_changes_total", "Terms in which this server has known a leader.", r.Counts.Leaders)
	s.counter("callers_ahead_total", "Calls refused because their nodes were told of history that the cluster lacks.", r.Counts.Ahead)
	s.gauge("differing_servers", "Servers whose state has differed from this one's within the last hour.", float64(r.Differed))
	s.gauge("last_backup_timestamp_seconds", "When a backup was last stored and verified. Zero if none has been since this server started.", float64(r.BackedUpAt))
	if !r.Expires.IsZero() {
		s.gauge("certificate_expiry_timestamp_seconds", "When this server's certificate expires, or its authority if that is sooner.", float64(r.Expires.Unix()))
	}
}

func (s scrape) load(l replica.Load) {
	s.gauge("credit_window", "How many reads, and how many writes, each node may have open. Zero means no limit.", float64(l.Credit.GetWindow()))
	s.gauge("credit_gap_seconds", "How long nodes are asked to gather their calls before they send them.", l.Credit.Gap().Seconds())
	s.counter("calls_expired_total", "Calls that waited out their time at this server.", l.Expired)
	s.counter("calls_served_late_total", "Answers that were ready only after their calls had been given up.", l.TooLate)
	for class, name := range classNames {
		s.summary("relay_delay_seconds", "Time from a follower's reading a call to this leader's taking it.", l.Relayed[class], l.RelayWait[class].Seconds(), "class", name)
	}
}

func (s scrape) cluster(c *pb.StatusResponse) {
	s.gauge("problems", "How many problems `tenure health` would name.", float64(len(problems.In(c))))
	s.flag("disks_full", "Whether puts are refused because no majority has room on its disks.", c.DisksFull)
	s.gauge("failures_tolerated", "How many more voters may fail, whichever they are.", float64(c.Tolerates))
	s.gauge("nodes", "Registered nodes.", float64(c.Nodes))
	s.gauge("barred_nodes", "Nodes that were told of history which the cluster lacks, until an operator accepts the loss.", float64(c.LostHistory.GetBarred()))
	s.gauge("leases", "Leases held.", float64(c.Leases))
	s.gauge("unled_shards", "Shards that have a candidate, live or dead, and no holder, or a holder that is revoked or late, or that keep changing hands.", float64(c.Unled))
	s.counter("vacancies_filled_total", "Unled shards that have been granted, in this term.", c.Granting.GetFilled())
	s.gauge("granting_saturated_seconds", "For how long the leader has been granting as fast as it can, with more waiting.", c.Granting.GetSaturated().AsDuration().Seconds())
	for phase := pb.Change_CATCHING_UP; phase <= pb.Change_LEAVING; phase++ {
		s.flag("change_phase", "The phase of the reshape in flight.", c.Change.GetPhase() == phase, "phase", strings.ToLower(phase.String()))
	}
	config := pb.Configuration{Servers: c.Servers}
	for _, p := range c.Progress {
		// A server that lost its data is listed twice while it is replaced, so a name is not enough.
		labels := []string{"server", p.Name, "role", config.Server(p.Id).GetRole(), "id", fmt.Sprintf("%016x", p.Id)}
		s.flag("server_live", "Whether the leader hears from a server.", p.Live, labels...)
		s.gauge("server_lag_seconds", "How far a server trails the commit index, up to about a minute.", p.Lag.AsDuration().Seconds(), labels...)
		if d := p.Download; d != nil {
			s.gauge("server_downloaded_bytes", "How much of a snapshot a server has.", float64(d.Bytes), labels...)
			s.gauge("server_download_size_bytes", "The size of the snapshot that a server is fetching.", float64(d.TotalBytes), labels...)
		}
	}
}
