//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
)

// An alias is the application_name of the standbys whose acknowledgements a server counts.
//
// It is on the server's command line, which `alter system` cannot override. So it cannot be the token, which is not known
// when a standby starts. It does as well: each standby is started with a new one, is promoted at most once, and is
// asked for it only together with the token that it leads under.
type alias string

func newAlias() alias { return alias(fmt.Sprint("reign_", rand.Uint64())) }

// standIn is the name of the server's stand-in: see standin.go.
func (a alias) standIn() string { return string(a) + "_mark" }

// accuser is the name under which a standby tells the server that it has lost WAL: see receiver.go.
func (a alias) accuser() string { return strings.ToLower(string(a)) + "_has_lost_wal" }

// spell is the alias as this standby gives it. Each of the three has a different letter in upper case, which PostgreSQL ignores.
// So all are counted under the one name, and senders.go can tell whose connection is whose.
func (n *node) spell(a alias) alias {
	rank := 0
	for _, peer := range n.Peers {
		if peer < n.Address {
			rank++
		}
	}
	return a[:rank] + alias(strings.ToUpper(string(a[rank]))) + a[rank+1:]
}

// isSpelled is true of a name that spell has made.
func (a alias) isSpelled() bool { return spelledForm.MatchString(string(a)) }

var spelledForm = regexp.MustCompile(`^(Rei|rEi|reI)gn_\d+$`)

// option has each commit wait for both standbys of that name, or for one and the stand-in.
func (a alias) option() string {
	return fmt.Sprintf("--synchronous_standby_names=ANY 2 (%s, %s)", a, a.standIn())
}

// aliasForm also takes the ANY 1 of a primary that has yet to be upgraded.
var aliasForm = regexp.MustCompile(`(?:ANY [12] \(|application_name=)((?i:reign)_[1-9]\d*)`)

// aliasIn is the one in a setting, a role or a command line, if there is one.
func aliasIn(text string) alias {
	if m := aliasForm.FindStringSubmatch(text); m != nil {
		return alias(m[1])
	}
	return ""
}

// commandLine is the postmaster's, and empty if there is none.
func (n *node) commandLine() string {
	pid, running := n.postmaster()
	if !running {
		return ""
	}
	return commandLineOf(pid)
}

func commandLineOf(pid int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have just ended.
	return string(text)
}
