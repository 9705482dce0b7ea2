//go:build linux

package main

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// Some of PostgreSQL's error codes.
const cannotConnectNow, tooManyConnections, undefinedFile = "57P03", "53300", "58P01"

// isFull reports whether a login was refused for want of a slot. The superusers' reserve does not prevent that, since
// clients of any role fill it while they log in.
func isFull(err error) bool {
	var refusal *pgconn.PgError
	return errors.As(err, &refusal) && refusal.Code == tooManyConnections
}
