package backup

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/text/encoding/unicode"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk/disktest"
)

func keyOf(t *testing.T, text string) Key {
	t.Helper()
	key, err := ReadKey(strings.NewReader(text))
	must(t, err)
	return key
}

func newKey(t *testing.T) (Key, string) {
	text, err := NewKeyFile()
	must(t, err)
	return keyOf(t, string(text)), string(text)
}

func encrypted(t *testing.T, key Key, plain []byte) []byte {
	var file bytes.Buffer
	must(t, key.Encrypt(&file, func(w io.Writer) error { _, err := w.Write(plain); return err }))
	return file.Bytes()
}

func TestABackupShowsNoValueToWhoeverHasTheFile(t *testing.T) {
	name, secret := []byte("morders\x00dsn"), []byte("a password of another team's")
	key, _ := newKey(t)
	d := disktest.On(vfs.NewMem())
	old := found(t, d, "old", "old-cluster")
	defer old.Close()
	must(t, old.Store().Update(func(w state.Writer) error { w.Set(name, secret); return nil }))
	var file bytes.Buffer
	must(t, key.Encrypt(&file, func(w io.Writer) error { _, err := Write(w, old.Store(), takenAt); return err }))
	if bytes.Contains(file.Bytes(), secret) {
		t.Errorf("the file has %q", secret)
	}
	_, err := RestoreWith(d, bytes.NewReader(file.Bytes()), key, "new", takenAt, false)
	must(t, err)
	restored := found(t, d, "new", "new-cluster")
	defer restored.Close()
	if got, _, err := restored.Store().Get(name); !bytes.Equal(got, secret) {
		t.Errorf("the restored value is %q (%v)", got, err)
	}
}

func TestABackupAndAKeyThatDoNotGoTogetherAreRefusedForThatReason(t *testing.T) {
	r, plain := recovered(t, survivor(t, 100<<10))
	key, text := newKey(t)
	other, otherText := newKey(t)
	file := encrypted(t, key, plain)
	flipped := func(at int) []byte {
		damaged := slices.Clone(file)
		damaged[at] ^= 1
		return damaged
	}
	payload := bytes.Index(file, []byte("\n--- ")) + 100
	for name, c := range map[string]struct {
		file     []byte
		key      Key
		want     error
		revision uint64 // For pruning, which must leave what it cannot open.
	}{
		"its key":             {file, key, nil, r.Revision},
		"an earlier key":      {file, keyOf(t, otherText+text), nil, r.Revision},
		"no key":              {file, Key{}, ErrNoKey, 0},
		"another key":         {file, other, ErrWrongKey, 0},
		"in the clear":        {plain, key, ErrNotEncrypted, r.Revision},
		"cut in its header":   {file[:100], key, ErrDamaged, 0},
		"cut at its end":      {file[:len(file)-1], key, ErrDamaged, r.Revision},
		"altered at first":    {flipped(payload), key, ErrDamaged, 0},
		"altered at the last": {flipped(len(file) - 1), key, ErrDamaged, r.Revision},
		"with a byte more":    {append(slices.Clone(file), '\n'), key, ErrDamaged, r.Revision},
	} {
		summary, err := Verify(bytes.NewReader(c.file), c.key)
		if !errors.Is(err, c.want) || err == nil && (summary.Digest != r.Digest || !summary.Encrypted) {
			t.Errorf("%s: %+v (%v)", name, summary, err)
		}
		locked := c.want == ErrNoKey || c.want == ErrWrongKey
		if revision, err := RevisionOf(bytes.NewReader(c.file), c.key); revision != c.revision || (err != nil) != locked {
			t.Errorf("%s: its revision is %d (%v)", name, revision, err)
		}
	}
}

func TestAKeyFileIsReadAsPeopleSaveIt(t *testing.T) {
	_, plain := recovered(t, survivor(t, 10))
	//lint:ignore SA1019 People have such keys from age-keygen.
	classic, err := age.GenerateX25519Identity()
	must(t, err)
	_, own := newKey(t)
	for _, text := range []string{own, "# public key: " + classic.Recipient().String() + "\n" + classic.String() + "\n"} {
		file, windows := encrypted(t, keyOf(t, text), plain), strings.ReplaceAll(text, "\n", "\r\n")
		wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
		must(t, err)
		for _, saved := range []string{windows, "\ufeff" + text, wide, strings.TrimSpace(text), "\n  " + strings.ReplaceAll(text, "\n", " \n\n\t")} {
			if _, err := Verify(bytes.NewReader(file), keyOf(t, saved)); err != nil {
				t.Errorf("%q: %v", saved, err)
			}
		}
	}
	secret := classic.String()
	for _, text := range []string{"", "# only this\n", classic.Recipient().String(), secret[:len(secret)-1], `"` + secret + `"`, strings.Repeat(secret+"\n", 1000)} {
		if _, err := ReadKey(strings.NewReader(text)); err == nil || strings.Contains(err.Error(), secret[20:40]) {
			t.Errorf("%.100q: %v", text, err)
		}
	}
}
