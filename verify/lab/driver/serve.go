package driver

import (
	"os"
	"time"

	"tenure/internal/cli"
	"tenure/internal/server"
)

// lingerVariable carries Settings.Linger to a server. The tenure program itself has no way to set it.
//
// It gains faults that land in phases which otherwise last milliseconds, and was not measured. It is off because it slows a reshape, and
// the lab turns it on when an event aims at a phase. It has no journal entry of its own; see journal/proof/faults.md.
const lingerVariable = "TENURE_LAB_LINGER"

func serve(args []string) int {
	return cli.Main(args, func(o *server.Options) { o.Linger, _ = time.ParseDuration(os.Getenv(lingerVariable)) })
}
