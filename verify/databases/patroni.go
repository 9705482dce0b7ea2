//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"tenure/verify/rig"
)

// patroni is Patroni on etcd, in its strict synchronous mode. Its ttl is Tenure's, but at least 5 s: with less, Patroni 3.0
// elects nobody. Later versions raise it to 20 s.
type patroni struct{ *site }

const patroniConfig = `
scope: {shard}
name: {name}
restapi: {listen: "{api}", connect_address: "{api}"}
etcd3: {hosts: "{etcd}"}
watchdog: {mode: "off"}
bootstrap:
  dcs:
    ttl: {ttl}
    loop_wait: 1
    retry_timeout: {retry}
    synchronous_mode: true
    synchronous_mode_strict: true
    postgresql:
      use_pg_rewind: true
      remove_data_directory_on_rewind_failure: true
      parameters: {wal_keep_size: 256MB, wal_retrieve_retry_interval: 200ms}
postgresql:
  listen: "{address}"
  connect_address: "{address}"
  data_dir: {dir}
  bin_dir: {bin}
  pgpass: {dir}.pgpass
  authentication:
    superuser: {username: postgres}
    replication: {username: postgres}
`

func (patroni) name() string     { return "Patroni" }
func (patroni) startsDatabases() {}

func patroniAPI(r *replica) string { return fmt.Sprint(r.machine.host, ":", r.port+2000) }

func (p patroni) etcd(format string) string {
	var all []string
	for _, m := range p.coordinators {
		all = append(all, strings.NewReplacer("NAME", m.name, "HOST", m.host).Replace(format))
	}
	return strings.Join(all, ",")
}

func (p patroni) found(context.Context) error {
	ttl := max(5, int(p.TTL.Seconds()))
	for _, m := range p.machines {
		for _, r := range m.replicas {
			config := strings.NewReplacer("{shard}", r.name, "{name}", m.name, "{api}", patroniAPI(r), "{etcd}", p.etcd("HOST:2379"),
				"{ttl}", fmt.Sprint(ttl), "{retry}", fmt.Sprint((ttl-1)/2), "{address}", r.address(), "{dir}", r.dir, "{bin}", postgresBin).Replace(patroniConfig)
			if err := os.WriteFile(r.dir+".yml", []byte(config), 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p patroni) programs(m *machine) []program {
	if len(m.replicas) == 0 {
		peer, client := "http://"+m.host+":2380", "http://"+m.host+":2379"
		return []program{{"server", "root", []string{"etcd", "--name", m.name, "--initial-cluster", p.etcd("NAME=http://HOST:2380"),
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--listen-client-urls", client, "--advertise-client-urls", client}}}
	}
	return []program{{agent, "postgres", []string{"sh", "-c", `trap 'kill $all; wait' TERM; for file in *.yml; do patroni $file & all="$all $!"; done; wait`}}}
}

func (p patroni) proxy() (string, error) {
	config, checks, err := shippedProxy()
	for _, s := range p.shards {
		config += fmt.Sprintf("listen %s\n\tbind %s\n\toption httpchk OPTIONS /primary\n", s.name, s.proxyAddress())
		for _, r := range s.replicas {
			config += fmt.Sprintf("\tserver %s %s check port %d %s\n", r.machine.name, r.address(), r.port+2000, checks)
		}
	}
	return config, err
}

func callPatroni(ctx context.Context, r *replica, method, path, body string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+patroniAPI(r)+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := new(http.Transport).RoundTrip(request) // It uses no proxy.
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s: %s", method, path, response.Status, text)
	}
	return text, err
}

// pair returns the primary and the synchronous standby, since Patroni promotes no other.
func (patroni) pair(ctx context.Context, s *shard) (primary, successor *replica, err error) {
	if primary, err = s.primary(ctx); err != nil {
		return nil, nil, err
	}
	type member struct{ Name, Role string }
	var cluster struct{ Members []member }
	text, err := callPatroni(ctx, primary, "GET", "/cluster", "")
	if err != nil {
		return nil, nil, err
	}
	if err := json.Unmarshal(text, &cluster); err != nil {
		return nil, nil, err
	}
	for _, r := range primary.others() {
		if slices.Contains(cluster.Members, member{r.machine.name, "sync_standby"}) {
			return primary, r, nil
		}
	}
	return nil, nil, fmt.Errorf("%s has no synchronous standby", s.name)
}

func (p patroni) settled(ctx context.Context) bool {
	return !slices.ContainsFunc(p.shards, func(s *shard) bool {
		_, _, err := p.pair(ctx, s)
		return err != nil
	})
}

func (p patroni) lead(ctx context.Context, m *machine) error {
	return rig.Run(exec.CommandContext(ctx, "sh", "-ec", `etcdctl --endpoints $0 move-leader $(etcdctl --endpoints $1:2379 endpoint status | cut -d, -f2)`, p.etcd("HOST:2379"), m.host))
}

func (p patroni) move(ctx context.Context, to *replica) error {
	primary, successor, err := p.pair(ctx, to.shard)
	if err == nil {
		_, err = callPatroni(ctx, primary, "POST", "/switchover", fmt.Sprintf(`{"leader": %q, "candidate": %q}`, primary.machine.name, successor.machine.name))
	}
	return err
}

func (p patroni) drain(ctx context.Context, m *machine) (undo func() error, err error) {
	for _, r := range m.replicas {
		if role, _ := r.role(ctx); role.primary && err == nil {
			err = inOrder(func() error { return p.move(ctx, r) }, func() error { return p.mend(ctx) })
		}
	}
	return func() error { return nil }, err
}
