package driver

import (
	"os"
	"time"

	"tenure/internal/cli"
	"tenure/internal/server"
)

// lingerVariable carries Settings.Linger to a server. The tenure program itself has no way to set it.
const lingerVariable = "TENURE_LAB_LINGER"

func serve(args []string) int {
	return cli.Main(args, func(o *server.Options) { o.Linger, _ = time.ParseDuration(os.Getenv(lingerVariable)) })
}
