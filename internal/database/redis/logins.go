package redis

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/gomodule/redigo/redis"

	"tenure/client"
	"tenure/internal/network/lookup"
)

// WAIT counts every replica that answers, so the primary's users say which may. Each standby has one of its own:
//
//	tenure-standby-5-db-2    db-2's login in the reign of token 5. Under a quorum it is on only if db-2 is a member.
//	tenure-standby-5         It is there only while no quorum counts on a standby, and any node may use it to create its own login.
//	tenure-standby-5+        A node uses it to claim its login for one run of its server, which shuts out any other that had the name.
//
// A primary that restarts has none of them, so it cannot hand an empty or stale data set to its standbys, even if it starts as a master.
const userPrefix = "tenure-standby-"

func enroller(token uint64) string           { return fmt.Sprint(userPrefix, token) }
func claimer(token uint64) string            { return enroller(token) + "+" }
func login(token uint64, node string) string { return enroller(token) + "-" + node }

// standbyPassword is our own. If there is none, the server lets anybody in, but a standby names its user only together with a password.
func (d *driver) standbyPassword() string { return cmp.Or(d.password, "none") }

func hashed(password string) string { return fmt.Sprintf("#%x", sha256.Sum256([]byte(password))) }

// allow leaves the connections of a user that already has these rights.
func (d *driver) allow(user string, rights ...any) command {
	return append(command{"ACL", "SETUSER", user, "on", hashed(d.standbyPassword())}, rights...)
}

// allowStandby leaves a login the passwords that it has, so that a claim stands.
func allowStandby(user string, passwords ...any) command {
	return append(command{"ACL", "SETUSER", user, "on", "+psync", "+sync", "+replconf", "+ping"}, passwords...)
}

// rulesOf returns a user's line of ACL LIST, which is empty if it has none.
func rulesOf(users []string, user string) string {
	for _, rules := range users {
		if strings.HasPrefix(rules, "user "+user+" ") {
			return rules
		}
	}
	return ""
}

// keepLogin gives a standby its login. If ACL LOAD has deleted that, or may have put an earlier claim back, it gets the passwords that it had.
func (d *driver) keepLogin(user string, users []string, loaded bool) []command {
	switch exists, had := rulesOf(users, user) != "", rulesOf(d.users, user); {
	case exists && !loaded:
		return []command{allowStandby(user)}
	case had == "":
		return []command{allowStandby(user, hashed(d.standbyPassword()))}
	default:
		allow := allowStandby(user, "resetpass")
		for word := range strings.FieldsSeq(had) {
			if strings.HasPrefix(word, "#") {
				allow = append(allow, word)
			}
		}
		return []command{allow, {"CLIENT", "KILL", "USER", user}}
	}
}

// admit returns once WAIT counts no replica that the quorum leaves out.
func (d *driver) admit(v *visit, token uint64, quorum client.Quorum) error {
	open := quorum.Copies < 2
	door := command{"ACL", "DELUSER", enroller(token)} // This comes first, so that no login is created behind our back.
	if open {
		door = d.allow(enroller(token), "+acl|setuser")
	}
	users, err := redis.Strings(v.do(door, command{"ACL", "LIST"}))
	if err != nil {
		return err
	}
	// The claimer has no use for keys. Its pattern is new each time, and so after each claim, which tells ACL LOAD of older users from a claim.
	stamped := rulesOf(d.users, claimer(token))
	loaded := stamped != "" && stamped != rulesOf(users, claimer(token))
	commands := []command{d.allow(claimer(token), "+acl|getuser", "+acl|setuser", "+client|kill", "resetkeys", "~"+rand.Text())}
	for _, member := range quorum.Members {
		commands = append(commands, d.keepLogin(login(token, member), users, loaded)...)
	}
	for _, rules := range users {
		user := strings.Fields(rules)[1]
		switch node, ours := strings.CutPrefix(user, login(token, "")); {
		case ours && open:
			commands = append(commands, allowStandby(user))
		case ours && !slices.Contains(quorum.Members, node): // It goes on trying, and so follows again once it is let in.
			commands = append(commands, command{"ACL", "SETUSER", user, "off"}, command{"CLIENT", "KILL", "USER", user})
		case !strings.HasPrefix(user, userPrefix) && !open: // A replica that was set up by hand, or a backup, can still take a copy, but cannot say that it has a write.
			commands = append(commands, command{"ACL", "SETUSER", user, "-replconf"})
		case !ours && user != claimer(token) && !open: // ACL LOAD has brought back a login of another reign.
			commands = append(commands, command{"ACL", "DELUSER", user})
		}
	}
	if _, err = v.do(commands...); err != nil || !open {
		return err
	}
	return v.letOthersReplicate()
}

// letOthersReplicate gives REPLCONF back to the users that may take a copy, on a server where no quorum counts on them.
func (v *visit) letOthersReplicate() error {
	users, err := redis.Strings(v.do(command{"ACL", "LIST"}))
	for _, rules := range users {
		words := strings.Fields(rules)
		if err != nil || !slices.Contains(words, "-replconf") {
			continue
		}
		if may, _ := redis.String(v.do(command{"ACL", "DRYRUN", words[1], "PSYNC", "?", -1})); may == "OK" {
			_, err = v.do(command{"ACL", "SETUSER", words[1], "+replconf"})
		}
	}
	return err
}

// keeps reports whether what ACL LIST gives still has the logins that admit makes. ACL LOAD deletes them all, or puts back older ones.
func keeps(users []string, token uint64, quorum client.Quorum) bool {
	lacks := func(user string) bool { return !strings.HasPrefix(rulesOf(users, user), "user "+user+" on ") }
	return !(quorum.Copies < 2 && lacks(enroller(token))) && !slices.ContainsFunc(quorum.Members, func(node string) bool { return lacks(login(token, node)) })
}

// enrol asks a holder for a login, claims it for a run of our server, and returns its password. A holder that has yet to be promoted
// refuses both, and under a quorum a holder gives no new login. The standby's own try then shows the outcome.
func (d *driver) enrol(ctx context.Context, own *visit, address string, token uint64) (password string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, followTime)
	defer cancel()
	conn, err := lookup.System.Dial(ctx, address)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	if conn, err = own.asReplica(conn); err != nil {
		return "", err
	}
	v, user, password := &visit{conn: redis.NewConn(conn, 0, 0)}, login(token, d.node), d.standbyPassword()
	// Each login goes apart from what follows it, since a server with no password would take that from its default user.
	enters := func(door string) (bool, error) {
		if _, err := v.do(command{"AUTH", door, d.standbyPassword()}); !isRefusal(err, "WRONGPASS") {
			return err == nil, err
		}
		return false, nil
	}
	err = v.until(ctx, func() error {
		open, err := enters(enroller(token))
		if open {
			_, err = v.do(allowStandby(user, hashed(d.standbyPassword())))
		}
		if err != nil {
			return err
		}
		if claims, err := enters(claimer(token)); !claims {
			return err
		}
		if found, err := v.do(command{"ACL", "GETUSER", user}); found == nil {
			return err
		}
		password = hashed(password + own.info["run_id"])
		_, err = v.do(command{"ACL", "SETUSER", user, "resetpass", hashed(password)}, command{"CLIENT", "KILL", "USER", user})
		return err
	})
	return password, err
}

// forgetStandbys disconnects those of any other reign.
func (v *visit) forgetStandbys(token uint64) error {
	users, err := redis.Strings(v.do(command{"ACL", "USERS"}))
	for _, user := range users {
		if err == nil && strings.HasPrefix(user, userPrefix) && !strings.HasPrefix(user, login(token, "")) {
			_, err = v.do(command{"ACL", "DELUSER", user})
		}
	}
	return err
}
