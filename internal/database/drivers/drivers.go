// Package drivers chooses a database's driver by its URL.
package drivers

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"tenure/internal/database"
	"tenure/internal/database/mysql"
	"tenure/internal/database/postgres"
	"tenure/internal/database/redis"
)

// Open returns the driver for the URL's scheme. It makes no connection.
func Open(c database.Config) (database.Database, error) {
	if c.Guard == nil {
		c.Guard = c.Terms()
	}
	own, query := *c.URL, c.URL.Query()
	query.Del(database.RenamedFrom)
	own.RawQuery = query.Encode()
	c.URL = &own
	switch c.URL.Scheme {
	case "redis", "valkey":
		return redis.Open(c)
	case "postgres", "postgresql":
		return postgres.Open(c)
	case "mysql", "mariadb":
		return mysql.Open(c)
	default:
		return nil, fmt.Errorf("there is no driver for %s://; the URL must begin with redis://, postgres:// or mysql://", c.URL.Scheme)
	}
}

// Server identifies the database server of a URL. It is the same for two URLs that differ only in the login, or in a database within the
// server, since replication is of a whole server.
func Server(u *url.URL) string {
	switch {
	case u.Query().Has("data-dir"):
		return filepath.Clean(u.Query().Get("data-dir"))
	case u.Host == "":
		return filepath.Clean(u.Path)
	}
	usualPort := map[string]string{"redis": "6379", "valkey": "6379", "mysql": "3306", "mariadb": "3306"}[u.Scheme]
	return net.JoinHostPort(strings.Replace(strings.ToLower(u.Hostname()), "localhost", "127.0.0.1", 1), cmp.Or(u.Port(), usualPort))
}

// ParseURL gives a driver its password in one place, the URL's user, whether it was written there, as password=, or in the file that
// password-file= names. No error quotes the text.
func ParseURL(text string) (*url.URL, error) {
	u, query, err := parse(text)
	if err != nil {
		return nil, err
	}
	if query.Has("password") {
		u.User = url.UserPassword(u.User.Username(), query.Get("password"))
	}
	if query.Has("password-file") {
		password, err := os.ReadFile(query.Get("password-file"))
		if err != nil {
			return nil, fmt.Errorf("password-file: %w", err)
		}
		u.User = url.UserPassword(u.User.Username(), strings.TrimPrefix(strings.TrimRight(string(password), "\r\n"), "\uFEFF"))
	}
	query.Del("password")
	query.Del("password-file")
	u.RawQuery = query.Encode()
	return u, nil
}

// HasPassword reports whether the text itself has one.
func HasPassword(text string) bool {
	u, query, err := parse(text)
	if err != nil {
		return false
	}
	_, has := u.User.Password()
	return has || query.Has("password")
}

func parse(text string) (u *url.URL, query url.Values, err error) {
	if u, err = url.Parse(text); err == nil {
		query, err = url.ParseQuery(u.RawQuery)
	}
	// An @ after the host is the end of a password that has a / or a # in it.
	if err != nil || u.Scheme == "" || u.Opaque != "" || u.Fragment != "" || strings.Contains(u.Path, "@") {
		return nil, nil, errors.New("it is not a URL such as redis://127.0.0.1:6379?password-file=FILE; a password in it must be percent-encoded")
	}
	return u, query, nil
}
