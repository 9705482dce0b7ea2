package tenurev1

import "testing"

func TestOnlyABareHostGetsTheDefaultPort(t *testing.T) {
	for address, want := range map[string]string{
		"t1.internal": "t1.internal:7400", "10.0.0.1": "10.0.0.1:7400", "::1": "[::1]:7400", "[fe80::1%eth0]": "[fe80::1%eth0]:7400",
		"t1:1": "t1:1", "[::1]:1": "[::1]:1", ":1": ":1", "": "", "http://t1": "http://t1",
	} {
		if got := WithPort(address); got != want {
			t.Errorf("%q becomes %q, want %q", address, got, want)
		}
	}
}
