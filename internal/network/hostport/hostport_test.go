package hostport

import (
	"strings"
	"testing"
)

func TestAnAddressIsCompleted(t *testing.T) {
	for typed, want := range map[string]string{
		"a": "a:7400", " a.internal.\r": "a.internal.:7400", "a:1": "a:1", ":1": ":1", "10.0.0.1": "10.0.0.1:7400",
		"::1": "[::1]:7400", "[::1]": "[::1]:7400", "[::1]:2": "[::1]:2", "fe80::1%eth0": "[fe80::1%eth0]:7400", "db_1": "db_1:7400",
	} {
		if got, err := Parse(typed); got != want || err != nil {
			t.Errorf("%q is %q (%v), want %q", typed, got, err, want)
		}
	}
}

func TestAMistakeIsRefusedWithItsCause(t *testing.T) {
	for typed, cause := range map[string]string{
		"": "nor a host", "7400": "nor a host", "10.0.0.1.7400": "nor a host", "a b": "nor a host", "a:1;b:2": "nor a host", "<html>": "nor a host",
		"a:": "a port is", "a:74000": "a port is", "a:http": "a port is", "https://a:7400": "a URL",
	} {
		if got, err := Parse(typed); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is %q (%v), want %q", typed, got, err, cause)
		}
	}
}
