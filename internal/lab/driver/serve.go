package driver

import "tenure/internal/cli"

func serve(args []string) int { return cli.Main(args) }
