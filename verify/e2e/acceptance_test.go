//go:build linux && acceptance

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tenure/internal/network/certs"
)

// root is the repository's.
var root = must(filepath.Abs("../.."))

// foreign runs somebody else's program in the repository's root, and returns all that it printed.
func foreign(t *testing.T, name string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir = root
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w; `make acceptance` installs what is needed\n%s", name, err, out)
	}
	return string(out), err
}

func succeeding(t *testing.T, name string, args ...string) string {
	t.Helper()
	out, err := foreign(t, name, args...)
	check(t, err)
	return out
}

// takeALease drives the life of a lease through a program that makes one call at a time, as node "db".
func takeALease(t *testing.T, call func(noun, verb, request string) (string, error)) {
	number := func(field, noun, verb, request string) string {
		out, err := call(noun, verb, request)
		check(t, err)
		var answer map[string]string
		check(t, json.Unmarshal([]byte(out), &answer))
		return answer[field]
	}
	incarnation := number("incarnation", "Node", "Register", `{"node": "db"}`)
	mine := `"shard": "orders", "node": "db", "incarnation": "` + incarnation + `"`
	held := mine + `, "token": "` + number("token", "Lease", "Acquire", `{"ttl": "30s", `+mine+`}`) + `"`
	put := `{"key": "k", "value": "aGk=", ` + held + `}`
	matches(t, number("revision", "Meta", "Put", put), `^\d+$`)
	number("", "Lease", "Release", `{`+held+`}`)
	out, err := call("Meta", "Put", put)
	if err == nil {
		t.Error("a write under a stale token succeeded")
	}
	matches(t, out, `"reason": *"STALE_TOKEN"`)
}

func (c *cluster) nodeFiles() (authority, cert, key string) {
	dir := c.issue(certs.Request{Role: certs.Node, Name: "db"})
	return filepath.Join(dir, certs.AuthorityFile), filepath.Join(dir, certs.CertFile), filepath.Join(dir, certs.KeyFile)
}

func TestAcceptanceCurl(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	authority, cert, key := c.nodeFiles()
	_, followers := c.roles()
	takeALease(t, func(noun, verb, request string) (string, error) {
		return foreign(t, "curl", "--silent", "--location", "--fail-with-body", "--noproxy", "*", "--cacert", authority, "--cert", cert, "--key", key,
			"--data", request, "https://"+followers[0].httpAddress()+strings.ToLower("/v1/"+noun+"/"+verb))
	})
}

// grpcurl is given no .proto: it learns the calls and the refusal from the server.
func TestAcceptanceGrpcurl(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	authority, cert, key := c.nodeFiles()
	takeALease(t, func(noun, verb, request string) (string, error) {
		leader, _ := c.roles()
		return foreign(t, root+"/bin/tools/grpcurl", "-cacert", authority, "-cert", cert, "-key", key,
			"-d", request, leader.address(), "tenure.v1."+noun+"Service/"+verb)
	})
}

func TestAcceptancePython(t *testing.T) {
	c, generated := newCluster(t).steady().founded(), t.TempDir()
	succeeding(t, "sh", "-c", `protoc -I api -I examples/python --plugin=protoc-gen-grpc=/usr/bin/grpc_python_plugin \
		--python_out="$0" --grpc_out="$0" api/tenure/v1/*.proto examples/python/status.proto`, generated)
	_, followers := c.roles()
	out := succeeding(t, "env", "-i", "PYTHONPATH="+generated, "/usr/bin/python3", "examples/python/lease.py", followers[0].address())
	matches(t, out, `wrote revision \d+ under token \d+`, `refused with STALE_TOKEN`)
}

func TestAcceptancePrometheus(t *testing.T) {
	succeeding(t, "promtool", "check", "rules", "deploy/alerts.yml")
	succeeding(t, "promtool", "test", "rules", "deploy/alerts_test.yml")
	leader, _ := newCluster(t).founded().roles()
	succeeding(t, "bash", "-o", "pipefail", "-c", `curl --silent --fail --noproxy '*' "$0" | promtool check metrics`, leader.httpAddress()+"/metrics")
}

// systemd-analyze wants the program to be installed, and reports most mistakes only by printing them.
func TestAcceptanceSystemdUnit(t *testing.T) {
	dir, args := t.TempDir(), []string{"verify"}
	for _, name := range []string{"tenure.service", "tenure-hold@.service", "tenure-backup.service", "tenure-backup.timer"} {
		text := strings.ReplaceAll(string(must(os.ReadFile(root+"/deploy/"+name))), "/usr/local/bin/tenure", must(os.Executable()))
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
		args = append(args, filepath.Join(dir, name))
	}
	equal(t, succeeding(t, "systemd-analyze", args...), "")
}
