package cli

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const aHold = "hold orders --node=db --fenced --no-position --promote=true --demote=true"

// parseWith reads a command line with some variables, each as NAME=VALUE.
func parseWith(t *testing.T, line string, variables ...string) error {
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	_, err := (&program{stdout: io.Discard, stderr: io.Discard}).parser().Parse(strings.Fields(line))
	return err
}

func TestAMistakeInAVariableIsRefusedWithItsCause(t *testing.T) {
	for _, c := range []struct{ line, variable, cause string }{
		{"version", "TENURE_MAXLAG=100", `"TENURE_MAXLAG"; did you mean TENURE_MAX_LAG\?`},
		{"version", "TENURE_SERVER=a", "did you mean TENURE_SERVERS"},
		{"version", "TENURE_TLL=5s", "did you mean TENURE_TTL"},
		{"version", "TENURE_max-lag=100", "did you mean TENURE_MAX_LAG"},
		{"version", "tenure_max_lag=100", "did you mean TENURE_MAX_LAG"},
		{"version", "\ufeffTENURE_MAX_LAG=100", "did you mean TENURE_MAX_LAG"},
		{"version", "TENURE_SOMETHING_OF_MINE=", "if it is your own"},
		{"version", "TENURE_PORT=7400", "no command knows"},
		{"version", "TENURE_ACCEPT_LOSS=true", "only on the command line"},
		{"serve --name=s", `TENURE_DATA_DIR="/var/lib/tenure"`, "quotes around it"},
		{"serve --name=s", `TENURE_DATA_DIR='/var/lib/tenure'`, "quotes around it"},
		{"serve --name=s", "TENURE_DATA_DIR=/var/lib/tenure\r", "a line's end"},
		{"serve --name=s", "TENURE_DATA_DIR=/var/lib/tenure # the volume", "a comment"},
		{"serve --name=s", "TENURE_DATA_DIR=$HOME/tenure", "nothing has expanded"},
		{`serve --name=s --data-dir="/var/lib/tenure"`, "TENURE_ZONE=a", "quotes around it"},
		{"serve --name=s --data-dir=d", `TENURE_ZONE="a"`, "TENURE_ZONE .* quotes around it"},
		{"serve --name=s --data-dir=d", "TENURE_ZONE=a ", "TENURE_ZONE .* a space"},
		{"certs issue node n", `TENURE_PREFIX="kv/"`, "TENURE_PREFIX .* quotes around it"},
		{"cluster publish --file=f", "TENURE_ON_CHANGE=", "the command is empty"},
		{aHold + " --stop=true", "TENURE_CHECK=", "the command is empty"},
		{aHold + " --stop=true --monitor=", "TENURE_ZONE=a", "the command is empty"},
		{aHold, "TENURE_STOP= ", "the command is empty"},
		{aHold, "TENURE_STOP=# to do", "the command is empty"},
		{aHold, "TENURE_STOP=dbctl stop\r", "carriage return"},
		{aHold, `TENURE_STOP="dbctl stop"`, "one program's name"},
	} {
		t.Run(c.variable, func(t *testing.T) {
			if err := parseWith(t, c.line, c.variable); err == nil || !regexp.MustCompile(c.cause).MatchString(err.Error()) {
				t.Errorf("`%s` gives %v; want %q", c.line, err, c.cause)
			}
		})
	}
}

func TestVariablesThatAreRightlyThereAreLetThrough(t *testing.T) {
	program := t.TempDir() + "/stop it"
	if err := os.WriteFile(program, nil, 0o700); err != nil {
		t.Fatal(err)
	}
	for _, variable := range []string{
		"TENURE_DATA_DIR=\"of another command\"", "TENURE_DRAIN_ZONE=a", "TENURE_SHARD=orders", "TENURE_TOKEN=7", "TENURE_HOLDER_ADDRESS=db:5432",
		"TENURE_KNOWN=all", "TENURE_LAB_ISOLATED=1", "tenure_pid=7", "TENURE=/bin/tenure", "TENURE_SERVERS=a, b\r", "TENURE_TTL=10s\r",
		"TENURE_PORT=tcp://10.0.0.1:7400", "TENURE_SERVICE_HOST=10.0.0.1", "TENURE_SERVICE_PORT_GRPC=7400", "TENURE_PORT_7400_TCP=tcp://10.0.0.1:7400",
		"TENURE_ETCD_PORT_2379_TCP_ADDR=10.0.0.1", "TENURE_ETCD_PORT=tcp://10.0.0.1:2379",
		`TENURE_NODE="overridden"`, "TENURE_PROMOTE=", `TENURE_CHECK="$CTL" check "$TENURE_SHARD"`, `TENURE_CHECK="` + program + `"`, "TENURE_CHECK=#!/bin/sh\ntrue",
	} {
		t.Run(variable, func(t *testing.T) {
			if err := parseWith(t, aHold+" --stop=true", variable); err != nil {
				t.Error(err)
			}
		})
	}
	if err := parseWith(t, "scribe promote", "TENURE_MAXLAG=1", `TENURE_CERTS="a"`); err != nil {
		t.Errorf("what hold starts must start whatever it inherits: %v", err)
	}
}

func TestAMisspeltSettingInAFileIsGivenTheNearestName(t *testing.T) {
	for _, name := range []string{"maxlag", "TENURE_MAX_LAG", "max lag"} {
		path := t.TempDir() + "/tenure.yaml"
		if err := os.WriteFile(path, []byte(name+": 100"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := parseWith(t, "version --config "+path); err == nil || !strings.HasSuffix(err.Error(), "did you mean max-lag?") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestAHookMayRunTenureWithEveryVariableThatHoldGivesIt(t *testing.T) {
	sources, _ := filepath.Glob("sidecar/*.go")
	var given []string
	for _, source := range sources {
		text, err := os.ReadFile(source)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`"(TENURE_\w+=)`).FindAllStringSubmatch(string(text), -1) {
			given = append(given, match[1])
		}
	}
	if err := refuseUnknownVariables(given, (&program{}).parser().Model.Node); err != nil || len(given) == 0 {
		t.Errorf("othersVariable must have each of %v: %v", given, err)
	}
}
