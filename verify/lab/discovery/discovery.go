// Package discovery is the outside source from which the lab's nodes learn of voters that they have
// never met: a file, the same over HTTP, or the A records of a real DNS server.
package discovery

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tenure/verify/lab/clock"
	"tenure/verify/lab/network"
	"tenure/verify/lab/process"
)

const (
	dnsProgram  = "dnsmasq"
	dnsName     = "coordinator.lab.test."
	dnsPatience = 5 * time.Second
)

// A Source lists the voters.
type Source struct {
	// Name is how a node is told of it.
	Name string

	path string
	line func(netip.AddrPort) string
	// At most one of these is set.
	dns *process.Process
	web *http.Server
}

// File makes a source that is a file in dir.
func File(dir string, voters []netip.AddrPort) (*Source, error) {
	s := &Source{path: filepath.Join(dir, "voters"), line: netip.AddrPort.String}
	s.Name = "file:" + s.path
	return s, s.Publish(voters)
}

// HTTP makes a source that other machines can ask, at URL(at).
func HTTP(dir string, at netip.AddrPort, voters []netip.AddrPort) (*Source, error) {
	s, err := File(dir, voters)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", at.String())
	if err != nil {
		return nil, err
	}
	s.Name = URL(at)
	s.web = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, s.path) })}
	go s.web.Serve(listener)
	return s, nil
}

// URL is the name of the HTTP source at that address.
func URL(at netip.AddrPort) string { return "http://" + at.String() + "/voters" }

// CanDNS returns what is missing for DNS, if anything.
func CanDNS() error {
	if _, err := exec.LookPath(dnsProgram); err != nil {
		return errors.New("it needs the program dnsmasq, which Debian has in dnsmasq-base")
	}
	return nil
}

// DNS starts a DNS server for voters that all use one port.
func DNS(ctx context.Context, dir string, voters []netip.AddrPort) (*Source, error) {
	s := &Source{path: filepath.Join(dir, "hosts"), line: func(a netip.AddrPort) string { return a.Addr().String() + " " + dnsName }}
	free, err := network.Servers(1)
	if err = errors.Join(err, s.Publish(voters)); err != nil {
		return nil, err
	}
	at := free[0]
	s.Name = fmt.Sprintf("dns://%v/%s:%d", at, dnsName, voters[0].Port())
	// In its debugging mode it keeps its user, and so the signal that ends it with the lab.
	cmd := exec.Command(dnsProgram, "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", "--local=/test/", "--addn-hosts="+s.path,
		"--bind-interfaces", "--listen-address="+at.Addr().String(), fmt.Sprint("--port=", at.Port()))
	var said strings.Builder
	cmd.Stderr = &said
	if s.dns, err = process.Start(cmd, nil); err != nil {
		return nil, err
	}
	if !s.answers(ctx, at) {
		s.Close()
		return nil, fmt.Errorf("%s does not answer: %s", dnsProgram, &said)
	}
	return s, nil
}

func (s *Source) answers(ctx context.Context, at netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, dnsPatience)
	defer cancel()
	resolver := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, at.String())
	}}
	return clock.Every(ctx, 10*time.Millisecond, func() bool {
		_, err := resolver.LookupHost(ctx, dnsName)
		return err != nil
	})
}

// Publish replaces the list, in one step.
func (s *Source) Publish(voters []netip.AddrPort) error {
	var text strings.Builder
	for _, v := range voters {
		text.WriteString(s.line(v) + "\n")
	}
	if err := os.WriteFile(s.path+".new", []byte(text.String()), 0o644); err != nil {
		return err
	}
	if err := os.Rename(s.path+".new", s.path); err != nil {
		return err
	}
	if s.dns != nil {
		s.dns.Signal(syscall.SIGHUP)
	}
	return nil
}

// Close ends the source's server, if it has one.
func (s *Source) Close() {
	if s.web != nil {
		s.web.Close()
	}
	if s.dns != nil {
		s.dns.Signal(syscall.SIGKILL)
		s.dns.Wait()
	}
}
