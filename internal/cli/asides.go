package cli

import (
	"cmp"
	"fmt"
	"slices"

	"tenure/internal/cli/operator"
)

const asidesWithNoLeader = `Nothing has been deleted. If a majority of the cluster's servers still have their data, start those, and the rest rejoin.
Otherwise, take the first of these that applies:

  1. The directories were copied after their servers had stopped, and the originals will never run again. On each
     machine: stop the server, run ` + "`tenure vouch --data-dir DIR`" + `, and start it. Once they are back the cluster
     carries on, with its leases and its metadata. They wait for each other as after a reboot: if one will not return,
     a majority needs ` + "`tenure cluster accept-risk`" + `.
  2. The data is damaged or may be out of date, or only a minority has any. Stop every server, run
     ` + "`tenure recover FILE --data-dir DIR`" + ` on each, and ` + "`tenure restore`" + ` into new directories the file that its output says to choose.
  3. The data is not wanted. Stop each server, and empty its directory yourself.
`

const asidesBesideALeader = `A server deletes such data once it votes, if the cluster is known to hold all of it. What stays may have writes that
the cluster lacks. ` + "`tenure recover FILE --data-dir DIR --from DIRECTORY`" + ` reads it, and only you can delete it.`

func hasAsides(f operator.Finding) bool { return len(f.GetAsides()) > 0 }

// explainAsides lists the data that servers have set aside, if any have, and then gives the advice.
func (p *program) explainAsides(found []operator.Finding, advice string) {
	if !slices.ContainsFunc(found, hasAsides) {
		return
	}
	t := newTable("SERVER", "DIRECTORY", "CLUSTER", "TERM", "ENTRY", "SET ASIDE BECAUSE")
	for _, f := range found {
		for _, a := range f.GetAsides() {
			t.add(f.Server.Name, a.Directory, cmp.Or(a.ClusterId, "unknown"), a.Term, a.Index, fmt.Sprintf("%.200s", a.Reason))
		}
	}
	p.say("\n%v\n\n%s", t, advice)
}
