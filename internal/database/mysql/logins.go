package mysql

import (
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"tenure/client"
	"tenure/internal/database/local"
)

// A primary counts any standby's acknowledgement, so its accounts must say which standbys may connect. Each standby has an account of its
// own, which is not replicated. Under a quorum the primary has only its members' accounts. Otherwise any node creates its own.
//
// A standby gives its account a new password whenever it is pointed at the holder. A server that once had its name, and still runs with no
// `tenure hold`, can then confirm nothing.
const userPrefix = "tenure-standby-"

// withAccounts keeps a standby from creating its account while the quorum changes.
func (v *visit) withAccounts(do func()) {
	if !v.is("get_lock('tenure accounts', 3600)") && v.err == nil {
		v.err = errors.New("another session has the lock `tenure accounts`")
	}
	do()
	if v.do("DO release_lock('tenure accounts')"); v.err != nil {
		v.spoilt = true
	}
}

// allow gives a node an account with our own password and hosts, unless it has one. CONNECTION ADMIN lets it through the gate.
func (v *visit) allow(node, password string, resetPassword bool) {
	for _, missing := range slices.Collect(v.rows(`SELECT host AS host FROM mysql.user WHERE user = substring_index(user(), '@', 1) AND host NOT IN
		(SELECT host FROM mysql.user WHERE user = ? AND (NOT ? OR authentication_string = password(?)) AND BINARY concat('''', user, '''@''', host, '''') IN
			(SELECT BINARY grantee FROM information_schema.user_privileges WHERE privilege_type = 'CONNECTION ADMIN'))`, userPrefix+node, resetPassword, password)) {
		v.do(unlogged+"GRANT REPLICATION SLAVE, CONNECTION ADMIN ON *.* TO ?@? IDENTIFIED BY ?", userPrefix+node, missing["host"], password)
	}
}

// admitMembers returns once no standby that the quorum leaves out is connected, or can connect. It comes after setQuorum.
func (d *driver) admitMembers(v *visit, quorum client.Quorum, resetPasswords bool) error {
	if quorum.Copies < 2 {
		return v.err
	}
	strangers := func(table string) []map[string]string {
		return slices.DeleteFunc(slices.Collect(v.rows("SELECT user AS user, host AS host FROM "+table+" WHERE user LIKE ?", userPrefix+"%")),
			func(row map[string]string) bool {
				return slices.Contains(quorum.Members, strings.TrimPrefix(row["user"], userPrefix))
			})
	}
	v.withAccounts(func() {
		for _, member := range quorum.Members {
			v.allow(member, d.config.Passwd, resetPasswords)
		}
		for _, account := range strangers("mysql.user") {
			v.do(unlogged+"DROP USER ?@?", account["user"], account["host"])
		}
	})
	for began := time.Now(); ; {
		connected := strangers("information_schema.processlist")
		if len(connected) == 0 {
			return v.err
		}
		v.do("KILL CONNECTION USER ?", connected[0]["user"])
		if err := local.Pause(v.ctx, began); err != nil {
			return err
		}
	}
}

// enrol fails unless the holder has an account for a node, or has no quorum and has now been given one.
func (v *visit) enrol(node, password string) error {
	// Under a quorum a GRANT may be waiting for this very standby. The view mysql.user waits for that without limit, and so may whoever
	// has the lock.
	const noQuorum = "@@rpl_semi_sync_master_timeout = 0"
	if v.is(noQuorum) {
		v.withAccounts(func() {
			if v.is(noQuorum) {
				v.allow(node, password, false)
			}
		})
	}
	if v.row("SELECT 1 FROM mysql.global_priv WHERE user = ?", userPrefix+node) == nil && v.err == nil {
		return errors.New("this node is not among the holder's members")
	}
	v.forgive(errLockWait) // Its login will show.
	return v.err
}

// takeOver shuts every other server out of a node's account, and returns its new password. It returns none if the accounts are locked, as
// by a GRANT that waits for this very standby. The standby then tries the one that it has.
func (v *visit) takeOver(node string) (password string) {
	password = rand.Text() + "-a1" // A server may require each kind of character.
	for _, account := range slices.Collect(v.rows("SELECT host AS host FROM mysql.global_priv WHERE user = ?", userPrefix+node)) {
		v.do(unlogged+"ALTER USER ?@? IDENTIFIED BY ?", userPrefix+node, account["host"], password)
	}
	if v.forgive(errLockWait) {
		return ""
	}
	v.do("KILL CONNECTION USER ?", userPrefix+node)
	return password
}

// mayGrant reports whether we may create those accounts.
func (v *visit) mayGrant() bool {
	for grant := range v.rows("SHOW GRANTS") {
		for _, text := range grant {
			if strings.Contains(text, " ON *.* ") && strings.Contains(text, " WITH GRANT OPTION") {
				return true
			}
		}
	}
	return false
}
