package host_test

import (
	"tenure/internal/server/api"
	"tenure/internal/server/host"
)

func init() { host.NewAPI = api.New }
