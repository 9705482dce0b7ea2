// Package server runs a server by joining its two halves. Package host has the loop, the disks and the links to the other servers.
// Package api has the ports that callers use. The API imports the host, and the host knows the API only as a host.Frontend.
//
// The other packages in this folder are parts of one half or of both:
//
//	of the host   transport (links between servers)
//	of the API    sessions (the poller), etcd (the etcd gateway), metrics, problems, statuspage
//	of both       callers (what each caller may cost), budget (what bulk work may cost), watch (the feed of changes)
package server

import (
	"context"

	"tenure/internal/server/api"
	"tenure/internal/server/host"
)

// Options configure a server. Zero values mean the defaults.
type Options = host.Options

// Run serves until ctx ends, and then hands over and stops. It returns early only if the server cannot go on, as when its disk fails.
func Run(ctx context.Context, opts Options) error { return host.Run(ctx, opts, api.New) }
