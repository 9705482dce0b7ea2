//go:build linux

package postgres

import (
	"log/slog"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"tenure/client"
	"tenure/internal/database"
)

func TestAMistakeInTheURLIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"postgres://u:secret@db":                             "data-dir=DIR",
		"postgres://u:secret@db?data-dir=main":               "absolute",
		"postgres://u:secret@?data-dir=/none":                "where the server listens",
		"postgres://u:secret@db?data-dir=/none&datadir=/x":   `"datadir"`,
		"postgres://db?data-dir=/none&sslpassword=secret":    `"sslpassword"`,
		"postgres://u:secret@db?data-dir=/none&sslmode=sure": "sslmode",
	} {
		u, _ := url.Parse(text)
		_, err := Open(database.Config{URL: u, Log: slog.Default()})
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestAQuorumBecomesStandbyNamesOrIsRefused(t *testing.T) {
	for _, c := range []struct {
		copies        int
		members, want string
	}{
		{0, "", ""},
		{1, "a b", ""},
		{2, "a b", `ANY 1 ("b")`},
		{2, "db-1.x a c", `ANY 1 ("db-1.x", "c")`},
		{3, "a b c", "refused"},
		{2, "b c", "refused"},
		{2, `a b")`, "refused"},
		{2, "a *", "refused"},
		{2, "a " + strings.Repeat("b", 64), "refused"},
	} {
		got, err := (&driver{node: "a"}).standbyNames(client.Quorum{Copies: c.copies, Members: strings.Fields(c.members)})
		if err != nil {
			got = "refused"
		}
		if got != c.want {
			t.Errorf("%d of %s gave %q and %v", c.copies, c.members, got, err)
		}
	}
}

func TestAHistoryContinuesOnlyItsOwnReigns(t *testing.T) {
	const second, rival, third history = "# 5\n\n1\t0/A0\twhy\n", "# 6\n\n1\t0/A0\twhy\n", "# 7\n\n2\t1/B0\twhy\n"
	if both := second + third; !both.continues("") || !both.continues(second) || !both.continues(second+"# 9\n") || both.continues(rival) || second.continues(both) {
		t.Error("a history is mistaken for another")
	}
	if got := (second + third).endings(); !slices.Equal(got, []ending{{1, 0xA0}, {2, 0x1000000B0}}) {
		t.Errorf("the timelines end at %v", got)
	}
}

func TestConfiguringKeepsTheAdministratorsSettings(t *testing.T) {
	s := &server{dir: t.TempDir()}
	path := s.path("postgresql.auto.conf")
	if err := os.WriteFile(path, []byte("# Note\r\nwork_mem = '8MB'\n Primary_Conninfo = 'host=old'\nprimary_conninfo='host=older'"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := s.configure(settings{"primary_conninfo": `host='a\b'`}); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(path); string(got) != "# Note\nwork_mem = '8MB'\n"+`primary_conninfo='host=\'a\\b\''`+"\n" {
		t.Errorf("the file is now:\n%s", got)
	}
}

func TestAHistoryHasTheTokenOnlyOfATimelineThatWasSigned(t *testing.T) {
	ours := signature{7, "db-1", "team/orders, old.\n"}
	signed := "# The next timeline is that of token 5.\n\n1\t0/A0\twhy\n" + history(ours.String()) + "\n2\t0/B0\twhy\n"
	for h, own := range map[history]bool{signed: true, signed + history(signature{9, "b", "c"}.String()): true, signed + "\n3\t0/C0\twhy\n": false} {
		if last, isOwn := h.lastSignature(); last != ours || isOwn != own {
			t.Errorf("%q gave %v and %v", h, last, isOwn)
		}
	}
}

func TestASealHidesTheAdministratorsCommandAndThenGivesItBack(t *testing.T) {
	s := &server{dir: t.TempDir()}
	if err := os.WriteFile(s.path("postgresql.auto.conf"), []byte("restore_command = 'cp ''a b''/%f %p'\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := s.writeSeal(); err != nil || s.seal() == "" {
		t.Fatalf("the seal gave %v and %v", err, s.configured())
	}
	if err := s.configure(uncovered); err != nil || s.seal() != "" || s.configured()["restore_command"] != "cp 'a b'/%f %p" {
		t.Errorf("its end gave %v and %v", err, s.configured())
	}
}

func TestDataOnAVolumeThatIsNotMountedIsNotBlank(t *testing.T) {
	home := t.TempDir()
	for dir, blank := range map[string]bool{home + "/data": true, home + "/volume/data": false} {
		if d := (&driver{server: &server{dir: dir}}); d.IsBlank() != blank {
			t.Errorf("%s is blank: %v", dir, !blank)
		}
	}
	const listed = "/dev/a / ext4\n#/dev/b /srv ext4\n/dev/c /srv/pg/ xfs\n/dev/d /srv/p xfs\n"
	for mounted, want := range map[string]string{"/dev/a / ext4\n": "/srv/pg", "/dev/c /srv/pg xfs\n": ""} {
		if got := unmountedAbove("/srv/pg/main", listed, mounted); got != want {
			t.Errorf("with %q mounted, %q is missed", mounted, got)
		}
	}
}

func TestTheRecordOfInitdbIsNoReset(t *testing.T) {
	for first, reset := range map[uint64]bool{0: false, 0x28: false, 0xB0: true} {
		if x := (extent{first: first, history: "1\t0/A0\twhy\n"}); x.wasReset() != reset {
			t.Errorf("with a first record at %X, it was reset: %v", first, !reset)
		}
	}
}
