// Tenure decides which database node leads each shard. See `tenure --help`.
package main

import (
	"os"

	"tenure/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], nil)) }
