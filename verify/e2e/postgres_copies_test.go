//go:build linux && acceptance

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// Its acknowledgements would pass for the original's, so a commit could be on no member but the primary.
func TestAcceptancePostgresStreamsToNoCopyOfAStandby(t *testing.T) {
	d, primary := idle(t)
	original := d.others(primary)[0]
	d.crash(original)
	d.shell(original, fmt.Sprintf(`mkdir copy; cp -a data role.conf copy; chown postgres copy; cd copy; rm -f data/postmaster.opts data/postmaster.pid
		PGPASSFILE=%s/pgpass %s/pg_ctl -D data -l log -o '-h %s110 -p 15432' start`, d.dir, asPostgres, d.subnet))
	logged := func(text string) bool {
		return strings.Contains(string(must(os.ReadFile(d.path(original, "copy/log")))), text)
	}
	eventually(t, "the copy to reach the primary", func() bool { return logged("started streaming") || logged("may_not_follow") })
	if logged("started streaming") {
		t.Error("the copy follows under the original's name")
	}
	d.shell(original, asPostgres+"/pg_ctl -D copy/data stop")
	d.start(original)
	d.commit(d.nodes...)
	d.allAgree()
}
