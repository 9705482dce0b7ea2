package cli

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"tenure/client"
	"tenure/internal/cli/sidecar"
)

func TestAShardsFileIsReadAsPeopleSaveIt(t *testing.T) {
	const clean = "# Ours.\norders priority=-2 max-lag=100 copies=2 members=a,b,c\n\nusers # The flags apply.\n"
	want := []sidecar.Shard{
		{Candidacy: client.Candidacy{Shard: "orders", Priority: -2, MaxLag: new(uint64(100)), Quorum: client.Quorum{Members: []string{"a", "b", "c"}, Copies: 2}}},
		{Candidacy: client.Candidacy{Shard: "users", Priority: 5}},
	}
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	with := func(old, replacement string) string { return strings.ReplaceAll(clean, old, replacement) }
	for _, text := range []string{clean, wide, "\ufeff" + clean, with("\n", "\r\n"), with("\n", "\r"), with(" ", "\t "), with(" ", "\u00a0"), with("max-lag", "max_lag"), strings.TrimSpace(clean)} {
		if got, err := (&holdCommand{Position: "true", Priority: 5}).parseShards(strings.NewReader(text)); !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %+v, %v", text, got, err)
		}
	}
}

func TestAMistakeInAShardsFileIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"# None yet.\n":                 "names no shard",
		"orders\n\norders":              "line 3: orders is on line 1 too",
		"orders users":                  `"users": a line has one shard`,
		"orders,users":                  "no quotes or punctuation",
		`"orders"`:                      "no quotes or punctuation",
		"orders:\n  priority: 1":        "no quotes or punctuation",
		"priority=1":                    "no quotes or punctuation",
		"orders\u200b":                  "unprintable",
		"orders maxlag=1":               "max-lag=N",
		"orders max-lag=1,000":          "whole number",
		"orders priority=1 priority=2":  "twice",
		"orders copies=2":               "needs both",
		"orders copies=3 members=a,b":   "2 members and 3 copies",
		"orders copies=1 members=a, b":  "no spaces",
		"orders address=db.local:65432": "--address",
	} {
		if _, err := (&holdCommand{Position: "true"}).parseShards(strings.NewReader(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestAMistakeInADatabasesURLIsNamedWithoutItsPassword(t *testing.T) {
	const url = "redis://:secret@127.0.0.1:6379"
	for text, want := range map[string]string{
		"orders":                             "database=URL on every line",
		url:                                  "begin the line with the shard's name",
		"orders password=secret":             "setting 1: a line has one shard",
		"orders " + url:                      "setting 1: a line has one shard",
		"orders database=" + url + " secret": "setting 2: a line has one shard",
		"orders database=redis://:secret/x@127.0.0.1":        "percent-encoded",
		"orders database=redis://:1#secret@127.0.0.1":        "percent-encoded",
		"orders database=127.0.0.1:6379?password=secret":     "not a URL",
		"orders database=mongodb://:secret@127.0.0.1":        "no driver for mongodb",
		"orders database=" + url + "?password-file=/missing": "no such file",
		"orders database=" + url + "\nusers database=" + url: "line 2: its database's server is on line 1 too",
	} {
		_, err := (&holdCommand{ShardsFile: "shards"}).parseShards(strings.NewReader(text))
		if got := fmt.Sprint(err); !strings.Contains(got, want) || strings.Contains(got, "secret") {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestTwoShardsShareNoServerAndNoPort(t *testing.T) {
	const dir = "?data-dir=/missing/main"
	for _, c := range []struct{ address, first, second, want string }{
		{"db-1", "redis://127.0.0.1:6379/0", "redis://127.0.0.1:6379/1", "server is on line 1 too"},
		{"db-1", "redis://localhost", "valkey://app@127.0.0.1:6379", "server is on line 1 too"},
		{"db-1", "mysql://tenure@127.0.0.1/orders", "mariadb://tenure@127.0.0.1:3306/carts", "server is on line 1 too"},
		{"db-1", "postgres://127.0.0.1/orders" + dir, "postgres://localhost/carts" + dir + "/", "server is on line 1 too"},
		{"db-1:6379", "redis://127.0.0.1:6379", "redis://127.0.0.1:6380", "--address has a port"},
		{"db-1", "redis://127.0.0.1:6379", "redis://127.0.0.1:6380", "<nil>"},
		{"fd00::1", "redis:///run/a", "redis:///run/b", "<nil>"},
	} {
		text := "orders database=" + c.first + "\ncarts database=" + c.second
		if _, err := (&holdCommand{ShardsFile: "shards", Address: c.address, NoQuorum: true}).parseShards(strings.NewReader(text)); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%q at %s gives %v, want %q", text, c.address, err, c.want)
		}
	}
}

func TestADriversShardNeedsAQuorumOrLeaveToDoWithout(t *testing.T) {
	const text = "orders database=redis://127.0.0.1:6379 copies=2 members=a,b,c\ncarts database=redis://127.0.0.1:6380"
	for _, noQuorum := range []bool{false, true} {
		shards, err := (&holdCommand{ShardsFile: "shards", NoQuorum: noQuorum}).parseShards(strings.NewReader(text))
		if noQuorum && (err != nil || shards[0].Quorum.Copies != 2) || !noQuorum && !strings.Contains(fmt.Sprint(err), "line 2: a failover would lose") {
			t.Errorf("with --no-quorum=%v the file gives %v, %v", noQuorum, shards, err)
		}
		c := &holdCommand{Shards: []string{"orders"}, Database: "redis://127.0.0.1", TTL: time.Minute, PromoteTime: time.Minute, Address: "db-1", NoQuorum: noQuorum}
		if err := c.Validate(nil); runtime.GOOS == "linux" && (err == errNoQuorum) == noQuorum {
			t.Errorf("with --no-quorum=%v, --database gives %v", noQuorum, err)
		}
	}
}

func TestADriverNeedsAnAddressThatCanBeFollowed(t *testing.T) {
	for address, want := range map[string]bool{
		"db-1": true, "db-1:6379": true, "fd00::1": true, "[fd00::1]:6379": true,
		"": false, ":6379": false, "0.0.0.0": false, "[::]:6379": false, "redis://:secret@db-1:6379": false, "redis://db-1": false,
	} {
		c := &holdCommand{Shards: []string{"orders"}, Database: "redis://127.0.0.1", TTL: time.Minute, PromoteTime: time.Minute, Address: address}
		if err := c.Validate(nil); runtime.GOOS == "linux" && strings.Contains(fmt.Sprint(err), "needs --address") == want {
			t.Errorf("%q gives %v", address, err)
		}
	}
}
