package main

import (
	"fmt"
	"slices"
)

type row struct {
	name     string
	figures  []string // See report.figure.
	entrants []entrant
}

type entrant struct {
	name, workload string
	flags          string // The lab's.
	changes        string // To the workload, as FIELD=VALUE.
}

const (
	riding    = "--style riding"
	etcdNode  = "--system etcd --style node"
	etcdShard = "--system etcd --style shard"
	etcdAPI   = "--system etcd --style node-on-tenure"

	// With more, and with a watch for each of three replicas, etcd has not got over one fault by the next.
	etcdsLoad    = "writes_per_s=1000 reads_per_s=100 replicas=1 duration_s=86"
	renewalsOnly = "writes_per_s=0 reads_per_s=0 handovers_per_s=0 stale_per_s=0 "
)

var (
	limits = []string{
		"renew_p50_ms", "renew_p99_ms", "renew_p999_ms", "wait_max_ms", "write_p99_ms", "lost_leases", "unled_max_s", "rejoin_max_s",
		"catchup_max_s", "memory_max_mb", "server_cpu_cores", "first_grant_s", "leader_changes",
	}
	steady = []string{"renew_p50_ms", "renew_p999_ms", "renewals_per_s", "writes_per_s", "server_cpu_cores", "first_grant_s"}
)

var rows = []row{
	{"main-job", limits, []entrant{{"tenure", "main-job", "", ""}, {"tls", "main-job", "--tls", ""}}},
	{"harrowgate", limits, []entrant{{"tenure", "harrowgate", "", ""}}},
	// Servers of eight cores would leave eight of 32 for the fleet, which then falls behind and voids the run.
	{"headroom", limits, []entrant{{"tenure", "bench/headroom", "--sample 10", "server_cores=5"}}},
	{"leader", []string{"@power", "@crash", "@term", "lost_leases"}, []entrant{
		{"tenure", "bench/leader", "", ""},
		{"etcd", "bench/leader", etcdNode, etcdsLoad},
	}},
	{"reshape", []string{"@swap", "lost_leases"}, []entrant{{"tenure", "bench/reshape", "", ""}}},
	{"steady", steady, []entrant{
		{"tenure", "bench/steady", "", ""},
		{"echo", "bench/steady", "--system echo", ""},
		// The same messages a second over fewer shards: in two minutes, etcd had not granted 120,000.
		{"etcd", "bench/steady", etcdShard, "shards=12000 renew_interval_s=0.3 state_mb=4"},
	}},
	{"riding", steady, []entrant{
		{"tenure", "bench/steady", riding, renewalsOnly + "duration_s=10"},
		{"etcd", "bench/steady", etcdNode, renewalsOnly + "duration_s=10"},
	}},
	{"batched", []string{"renewals_per_s", "renew_p99_ms"}, []entrant{
		batched(2_400_000), batched(3_750_000), unbatched(36_000), unbatched(45_000),
	}},
	{"writes", []string{"borne_writes_per_s", "catchup_max_s", "@swap", "memory_max_mb"}, []entrant{
		{"tenure", "bench/writes", riding, ""},
		{"etcd", "bench/writes-etcd", etcdNode, ""},
	}},
	{"etcd-api-leader", []string{"@power", "lost_leases", "writes_per_s", "write_p99_ms", "server_cpu_cores", "memory_max_mb"}, []entrant{
		{"tenure", "bench/etcd-api-leader", etcdAPI, ""},
		{"etcd", "bench/etcd-api-leader", etcdNode, ""},
	}},
	{"etcd-api-writes", []string{"borne_writes_per_s", "lost_leases", "memory_max_mb"}, []entrant{
		{"tenure", "bench/etcd-api-writes", etcdAPI, ""},
		{"etcd", "bench/etcd-api-writes", etcdNode, ""},
	}},
	{"uneven", []string{"renew_p50_ms", "write_p99_ms", "server_cpu_cores", "@calm", "@surge", "@leader_disk", "@two_disks", "@power"}, []entrant{
		{"tenure", "bench/uneven", "", ""},
	}},
	// One core carries few enough writes that the lab can offer ten times as many, but not renewals by name.
	{"overload", []string{"lost_leases", "renew_p99_ms", "renew_max_ms", "memory_max_mb", "leader_changes"}, []entrant{
		{"by-name", "bench/overload", "--sample 100", ""},
		{"riding", "bench/overload", "--sample 100 " + riding, "server_cores=1"},
	}},
	{"scaling", []string{"server_cpu_cores", "memory_max_mb", "first_grant_s"}, scaling()},
}

// batched has each node renew all its leases in one message, so often as to make that rate.
// At 4,800,000 a second the lab itself, which records each renewal, swamps the machine.
func batched(perSecond float64) entrant {
	changes := fmt.Sprintf("duration_s=4 nodes=2000 renew_batch=256 renew_align=node renew_interval_s=%g", 120_000/perSecond)
	return entrant{fmt.Sprintf("tenure-%.0f", perSecond), "bench/steady", "", renewalsOnly + changes}
}

// unbatched is the nearest that etcd comes. It has fewer shards, since it is slow to grant them.
func unbatched(perSecond float64) entrant {
	changes := fmt.Sprintf("duration_s=4 nodes=1000 shards=18000 state_mb=5 renew_align=node renew_interval_s=%g", 18_000/perSecond)
	return entrant{fmt.Sprintf("etcd-%.0f", perSecond), "bench/steady", etcdShard, renewalsOnly + changes}
}

// Each series varies one field of steady.yaml. Renewals ride, so that nodes and shards can grow apart.
var allSeries = []series{
	{"nodes", 4000, []int{1000, 4000, 12000}},
	{"shards", 120_000, []int{30_000, 120_000, 480_000}},
	{"state_mb", 35, []int{35, 500, 2000}},
	{"servers", 3, []int{3, 5, 7}},
}

type series struct {
	field  string
	usual  int // The field's value in steady.yaml. All series share that point.
	values []int
}

// point is the entrant for one value. Seven servers of three cores leave the fleet enough of 32.
func (s series) point(value int) entrant {
	e := entrant{"usual", "bench/steady", riding, "duration_s=8 server_cores=3"}
	if value != s.usual {
		e.name = fmt.Sprintf("%s=%d", s.field, value)
		e.changes += " " + e.name
	}
	return e
}

func scaling() (entrants []entrant) {
	for _, s := range allSeries {
		for _, v := range s.values {
			if e := s.point(v); !slices.Contains(entrants, e) {
				entrants = append(entrants, e)
			}
		}
	}
	return entrants
}
