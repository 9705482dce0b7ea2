package cli

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"tenure/internal/network/hostport"
)

// refuseStrays catches a word that was meant for the flag before it, and would be taken for an argument. `tenure hold` would
// lead a shard of that name, and promote its database for it beside the holder of the real one.
func refuseStrays(parsed *kong.Context) error {
	args := parsed.Args
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	for i := 1; i < len(args); i++ {
		before, word := args[i-1], args[i]
		isSwitch := func(f *kong.Flag) bool { return f.IsBool() && before == "--"+f.Name }
		if slices.ContainsFunc(parsed.Flags(), isSwitch) && beginsWithATruth(args[i:]) {
			return fmt.Errorf("%s takes no separate value, so %q would be an argument; write %[1]s=true or %[1]s=false, or put -- before the arguments", before, word)
		}
		list, joined := strings.CutPrefix(before, "--servers=")
		if parsed.Selected().Name == "hold" && (joined || i > 1 && args[i-2] == "--servers") && continuesList(word, list) {
			return fmt.Errorf("%q would be a shard, and not a server; put only commas between servers, or put -- before the shards", word)
		}
	}
	return nil
}

// beginsWithATruth reports whether the first word is a boolean, such as true or off. It counts 0 or 1 only if a name follows, since shards
// may be numbered.
func beginsWithATruth(words []string) bool {
	if words[0] == "0" || words[0] == "1" {
		return len(words) > 1 && !strings.HasPrefix(words[1], "-") && strings.Trim(words[1], "0123456789") != ""
	}
	return slices.Contains([]string{"true", "false", "yes", "no", "on", "off"}, strings.ToLower(words[0]))
}

// continuesList reports whether a word looks like one more server. It does if it follows a comma, is an IP address or has the usual port. After
// a lone server, it does if it has the same domain and port, or differs only in a final number.
func continuesList(word, list string) bool {
	address, _ := hostport.Parse(word)
	if _, err := netip.ParseAddrPort(address); err == nil || strings.HasSuffix(list, ",") || strings.HasSuffix(word, ":7400") {
		return true
	}
	family := func(server string) string {
		if i := strings.IndexAny(server, ".:"); i >= 0 {
			return server[i:]
		}
		return strings.TrimRight(server, "0123456789")
	}
	return !strings.Contains(list, ",") && family(word) == family(list)
}
