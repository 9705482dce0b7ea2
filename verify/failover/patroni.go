//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// patroniTimes are in seconds.
type patroniTimes struct{ TTL, LoopWait, RetryTimeout, StartTimeout int }

// patroni is Patroni on etcd. Unless its nodes are asynchronous, it is in its strict synchronous mode, which loses no committed row either.
type patroni struct {
	*site
	times patroniTimes
	store string // Its settings for etcd3.
}

const patroniConfig = `
scope: postgres
name: {name}
restapi: {listen: "{host}:18008", connect_address: "{host}:18008"}
etcd3: {store}
watchdog: {mode: "off"}
tags: {nofailover: {nofailover}}
bootstrap:
  initdb: [data-checksums]
  pg_hba: ["host all,replication all 127.0.0.0/8 trust"]
  dcs:
    {times}
    synchronous_mode: {synchronous}
    synchronous_mode_strict: {synchronous}
    postgresql:
      use_pg_rewind: true
      parameters: {wal_keep_size: 1GB, wal_retrieve_retry_interval: 200ms}
postgresql:
  listen: "{host}:15432"
  connect_address: "{host}:15432"
  data_dir: {dir}/data
  bin_dir: {bin}
  pgpass: {dir}/pgpass
  parameters: {unix_socket_directories: ""}
  authentication:
    superuser: {username: postgres}
    replication: {username: postgres}
`

func (p *patroni) found(context.Context) error {
	clients, peers := p.coordinators(12379), p.coordinators(12380)
	p.store = fmt.Sprintf("{hosts: %q}", strings.Join(clients, ","))
	var members []string
	for i, peer := range peers {
		members = append(members, fmt.Sprintf("e%d=http://%s", i+1, peer))
	}
	for i := range peers {
		name := fmt.Sprint("e", i+1)
		err := p.spawn(name, p.dir, "etcd", "--name", name, "--initial-cluster", strings.Join(members, ","),
			"--listen-peer-urls", "http://"+peers[i], "--initial-advertise-peer-urls", "http://"+peers[i],
			"--listen-client-urls", "http://"+clients[i], "--advertise-client-urls", "http://"+clients[i])
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *patroni) start(n *node) error {
	if err := p.configure(n, false); err != nil {
		return err
	}
	return p.launch(n)
}

// launch gives each node a group of its own, by which a firewall knows its packets.
func (p *patroni) launch(n *node) error {
	own := *p.site
	own.owner.Gid = p.group(n)
	return own.spawn(n.name, n.dir, "patroni", "patroni.yml")
}

func (p *patroni) group(n *node) uint32 { return 60_000 + uint32(slices.Index(p.nodes, n)) }

func (p *patroni) configure(n *node, noFailover bool) error {
	times := fmt.Sprintf("ttl: %d\n    loop_wait: %d\n    retry_timeout: %d\n    primary_start_timeout: %d",
		p.times.TTL, p.times.LoopWait, p.times.RetryTimeout, p.times.StartTimeout)
	config := strings.NewReplacer("{name}", n.name, "{host}", n.host, "{dir}", n.dir, "{bin}", postgresBin,
		"{store}", p.store, "{times}", times, "{nofailover}", fmt.Sprint(noFailover), "{synchronous}", fmt.Sprint(!n.asynchronous)).Replace(patroniConfig)
	return os.WriteFile(filepath.Join(n.dir, "patroni.yml"), []byte(config), 0o644)
}

// ready waits until etcd names a synchronous standby, since no other may be promoted.
func (p *patroni) ready(ctx context.Context, primary *node) *node {
	type member struct{ Name, Role string }
	var cluster struct{ Members []member }
	if text, err := callPatroni(ctx, primary, "GET", "/cluster", ""); err != nil || json.Unmarshal(text, &cluster) != nil {
		return nil
	}
	for _, n := range p.nodes {
		if slices.ContainsFunc(cluster.Members, func(m member) bool { return m.Name == n.name && m.Role == "sync_standby" }) {
			return n
		}
	}
	return nil
}

func callPatroni(ctx context.Context, n *node, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+n.host+":18008"+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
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
