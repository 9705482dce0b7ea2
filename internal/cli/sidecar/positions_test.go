package sidecar

import (
	"testing"

	"tenure/client"
)

func TestAPositionIsReadAsToolsPrintIt(t *testing.T) {
	for _, printed := range []string{"5 123", "5|123\n", " 5 | 123\n\n", "5\t123\r\n", "5\n123\n", "\ufeff05 123"} {
		if got, err := parsePosition(printed); got != (client.Position{Epoch: 5, Offset: 123}) || err != nil {
			t.Errorf("%q gives %+v, %v", printed, got, err)
		}
	}
	for _, printed := range []string{"123", "  123\r\n\r\n"} {
		if got, err := parsePosition(printed); got != (client.Position{Offset: 123, Bare: true}) || err != nil {
			t.Errorf("%q gives %+v, %v", printed, got, err)
		}
	}
	for _, printed := range []string{"", "\n", "|123", "5|", "NULL\t123", "1 2 3", "1,234", "1.5", "-1", "0/16B3748", "5 123\n(1 row)", "18446744073709551616", "18446744073709551616 1"} {
		if got, err := parsePosition(printed); err == nil {
			t.Errorf("%q gives %+v", printed, got)
		}
	}
}
