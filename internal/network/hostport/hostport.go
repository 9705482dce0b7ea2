// Package hostport reads servers' addresses as people type them.
package hostport

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// DefaultPort is that of a server's --listen.
const DefaultPort = "7400"

// A name has a letter, which tells it from a port or a mistyped IP address.
var name = regexp.MustCompile(`^[\w.-]*[A-Za-z][\w.-]*$`)

// Parse returns HOST:PORT, with the DefaultPort if the text has none.
func Parse(text string) (string, error) { return ParseWith(text, DefaultPort) }

// ParseWith is Parse with another default. The host may be empty only beside a port.
func ParseWith(text, defaultPort string) (string, error) {
	text = strings.TrimSpace(text)
	if strings.Contains(text, "://") {
		return "", fmt.Errorf("%.80q is not host:port, but a URL", text)
	}
	host, port, err := net.SplitHostPort(text)
	if err != nil {
		host, port = strings.TrimSuffix(strings.TrimPrefix(text, "["), "]"), defaultPort
	}
	if _, notIP := netip.ParseAddr(host); notIP != nil && !name.MatchString(host) && (host != "" || err != nil) {
		return "", fmt.Errorf("%.80q is not host:port, nor a host's name or IP address", text)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return "", fmt.Errorf("%.80q is not host:port: a port is a number up to 65535", text)
	}
	return net.JoinHostPort(host, port), nil
}

// Host returns the host of an address, with or without a port. It is empty if that names no one machine, or the text is no address.
func Host(text string) string {
	address, _ := Parse(text)
	host, _, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsUnspecified() {
		return ""
	}
	return host
}

// Split returns what is between the commas of a list. It does not split at spaces, or each word of a sentence would be a host.
func Split(list string) (items []string) {
	for item := range strings.SplitSeq(list, ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}
