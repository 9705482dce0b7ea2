package mysql

import "slices"

// A stored routine, a view or an event runs with its definer's privileges, so one of root's would write on a server that is read-only. It
// does not get its definer's roles. So the privilege that passes read_only is given only through a role. That lasts across restarts, and
// also covers what is defined later.
const adminRole = "tenure_read_only_admin"

const unlogged = "SET STATEMENT sql_log_bin = 0 FOR "

// confine moves READ_ONLY ADMIN from each account to the role. That becomes the default role of our own user and of accounts of this
// machine, whose sessions can then do all that they could. Any other may be an application's, and must ask for it.
func (v *visit) confine() {
	const privileged = "SELECT BINARY grantee FROM information_schema.user_privileges WHERE privilege_type = 'READ_ONLY ADMIN'"
	if v.row(privileged) == nil {
		return
	}
	accounts := slices.Collect(v.rows(`SELECT user AS user, host AS host, BINARY user = substring_index(user(), '@', 1) AS ours, default_role AS role,
		host IN ('localhost', '127.0.0.1', '::1') AS near FROM mysql.user WHERE BINARY concat('''', user, '''@''', host, '''') IN (` + privileged + ")"))
	accounts = slices.DeleteFunc(accounts, func(a map[string]string) bool { return a["ours"] == "1" && a["role"] != "" && a["role"] != adminRole })
	if len(accounts) > 0 {
		v.createRole()
	}
	for _, a := range accounts {
		v.confineAccount(a["user"], a["host"], a["role"] == "" && (a["ours"] == "1" || a["near"] == "1"))
	}
}

// confineAccount does nothing if the account has just been dropped. Without NO_AUTO_CREATE_USER it would bring that back, with no password.
func (v *visit) confineAccount(user, host string, byDefault bool) {
	v.do(unlogged+"GRANT "+adminRole+" TO ?@?", user, host)
	if byDefault {
		v.do(unlogged+"SET DEFAULT ROLE "+adminRole+" FOR ?@?", user, host)
	}
	v.do(unlogged+"REVOKE READ_ONLY ADMIN ON *.* FROM ?@?", user, host)
	v.forgive(errNoSuchUser, errNoSuchGrant, errNoSuchRole)
}

func (v *visit) createRole() {
	v.do(unlogged + "CREATE ROLE IF NOT EXISTS " + adminRole)
	v.do(unlogged + "GRANT READ_ONLY ADMIN ON *.* TO " + adminRole)
	// Only the account that created a role may grant it, and ours may have been replaced since.
	if v.row("SELECT 1 FROM information_schema.applicable_roles WHERE role_name = ? AND is_grantable = 'YES'", adminRole) == nil {
		v.do(unlogged+`REPLACE INTO mysql.roles_mapping (host, user, role, admin_option)
			VALUES (substring_index(current_user(), '@', -1), substring_index(user(), '@', 1), ?, 'Y')`, adminRole)
		v.do("FLUSH LOCAL PRIVILEGES")
	}
}
