package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestNoVariableGivesAnOperatorsWord(t *testing.T) {
	for _, name := range []string{"ACCEPT_LOSS", "NO_WAIT", "OVERWRITE", "OLD_SERVERS_STOPPED"} {
		t.Setenv("TENURE_"+name, "true")
	}
	for _, line := range []string{
		"lease move orders db-2 --accept-loss",
		"lease resume orders --no-wait",
		"etcd import /app/ --from http://a:1 --to b:1 --overwrite",
		"restore file --data-dir dir --old-servers-stopped",
	} {
		command, word := line[:strings.LastIndex(line, " --")], line[strings.LastIndex(line, "--")+2:]
		parsed, err := kong.Must(&program{}, append(slices.Clip(asTyped), kong.DefaultEnvars("TENURE"))...).Parse(strings.Fields(command))
		if err != nil {
			t.Fatal(err)
		}
		flags := parsed.Flags()
		if flags[slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == word })].Target.Bool() {
			t.Errorf("`%s` takes --%s from a variable", command, word)
		}
	}
}
