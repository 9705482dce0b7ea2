package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"tenure/client"
)

func TestSources(t *testing.T) {
	dir := t.TempDir()
	resolver := serveDNS(t, 0)
	web := httptest.NewServer(http.FileServer(http.Dir(dir)))
	defer web.Close()
	check(t, client.WriteServers(filepath.Join(dir, "written"), []string{"a:1", "[::1]:2"}))
	check(t, os.WriteFile(filepath.Join(dir, "by-hand"), []byte("# Rack 4\r\n\r\n  a:1 # new\r\nb:2"), 0o644))
	check(t, os.WriteFile(filepath.Join(dir, "notepad"), []byte("\ufeff# Rack 4\r\na\r\nb:2, c:3,\r\n"), 0o644))
	check(t, os.WriteFile(filepath.Join(dir, "powershell"), []byte("\xff\xfea\x00:\x001\x00"), 0o644))
	check(t, os.WriteFile(filepath.Join(dir, "garbled"), []byte("a:1\n<html>\n"), 0o644))

	for _, c := range []struct{ source, addresses, complaint string }{
		{"file:" + dir + "/written", "[::1]:2 a:1", ""},
		{"file:" + dir + "/by-hand", "a:1 b:2", ""},
		{"file:" + dir + "/garbled", "a:1", `line 2: "<html>" is not host:port`},
		{web.URL + "/written", "[::1]:2 a:1", ""},
		{web.URL + "/missing", "", "404"},
		{"dns://" + resolver + "/tenure.test.:7400", "10.0.0.1:7400 10.0.0.2:7400", ""},
		{"srv://" + resolver + "/_tenure._tcp.test.", "10.0.0.1:7500 10.0.0.2:7500", ""},
		{"file:" + dir + "/notepad", "a:7400 b:2 c:3", ""},
		{"file:" + dir + "/powershell", "a:1", ""},
		{"dns://" + resolver + "/tenure.test.", "10.0.0.1:7400 10.0.0.2:7400", ""},
		{"dns:tenure.test:port", "", "is not dns:HOST:PORT"},
	} {
		var addresses []string
		source, err := client.ParseSource(c.source)
		if err == nil {
			addresses, err = source.Addresses(t.Context())
		}
		slices.Sort(addresses)
		if got := strings.Join(addresses, " "); got != c.addresses || (err == nil) != (c.complaint == "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
			t.Errorf("%s gave %q and %v; want %q and %q", c.source, got, err, c.addresses, c.complaint)
		}
	}
}

func TestALostDNSPacketIsNotWaitedOut(t *testing.T) {
	for _, source := range []client.Source{client.DNS("tenure.test.:7400", serveDNS(t, 2)), client.SRV("_tenure._tcp.test.", serveDNS(t, 1))} {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // The resolver would ask again after 5 s.
		defer cancel()
		if addresses, err := source.Addresses(ctx); len(addresses) != 2 || err != nil {
			t.Errorf("found %v, and %v", addresses, err)
		}
	}
}

// serveDNS gives every name two A records, and an SRV record with port 7500. It loses the first
// few questions.
func serveDNS(t *testing.T, lose int) string {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	records := map[dnsmessage.Type][]dnsmessage.ResourceBody{
		dnsmessage.TypeA:   {&dnsmessage.AResource{A: [4]byte{10, 0, 0, 1}}, &dnsmessage.AResource{A: [4]byte{10, 0, 0, 2}}},
		dnsmessage.TypeSRV: {&dnsmessage.SRVResource{Port: 7500, Target: dnsmessage.MustNewName("tenure.test.")}},
	}
	go func() {
		for packet := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, from, err := conn.ReadFrom(packet)
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			lose--
			if lose >= 0 {
				continue
			}
			m.Response, m.Authoritative = true, true
			for _, body := range records[m.Questions[0].Type] {
				header := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}
				m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: body})
			}
			reply, _ := m.Pack()
			conn.WriteTo(reply, from)
		}
	}()
	return conn.LocalAddr().String()
}

func TestADamagedStateFileIsNotPassedOverInSilence(t *testing.T) {
	cluster := client.Cluster{Servers: []string{"127.0.0.1:1"}, StateFile: filepath.Join(t.TempDir(), "servers.json"), Log: quiet}
	check(t, os.WriteFile(cluster.StateFile, []byte(`{"cluster_id": "ab`), 0o644))
	if _, err := client.Join(t.Context(), client.Config{Name: "n", Margin: client.NoMargin, Cluster: cluster}); err == nil || !strings.Contains(err.Error(), cluster.StateFile) {
		t.Errorf("Join returned %v", err)
	}
	cluster.ID = "abcd"
	conn, err := client.Dial(cluster)
	check(t, err)
	conn.Close()
}
