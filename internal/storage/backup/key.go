package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A Key encrypts backups, as age files. The zero Key leaves them in the clear.
//
// It also shows who wrote one: an age file that a key opens can be made only with that key's public half, which no backup reveals.
type Key struct {
	recipient  age.Recipient // That of the first identity.
	identities []age.Identity
}

// These say why a backup and a key do not go together.
var (
	ErrNoKey        = errors.New("the backup is encrypted; name its key's file with --backup-key")
	ErrWrongKey     = errors.New("the backup was encrypted with another key than those of --backup-key, or its first lines are damaged")
	ErrNotEncrypted = errors.New("the backup is not encrypted, so the key cannot show who wrote it; if you trust it, leave out --backup-key and TENURE_BACKUP_KEY")
)

// NewKeyFile returns the text of a file with a new key.
func NewKeyFile() ([]byte, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "# The key of Tenure's backups. Without it they cannot be restored.\n%s\n", identity), nil
}

// ReadKey reads a file of age identities. The first encrypts, and the others open backups from before it. No error quotes the file.
func ReadKey(file io.Reader) (Key, error) {
	const limit = 64 << 10 // Hundreds of keys.
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), limit+1))
	if err != nil {
		return Key{}, err
	} else if len(text) > limit {
		return Key{}, errors.New("it has over 64 KiB, so it is no file of keys")
	}
	var trimmed strings.Builder
	for line := range strings.Lines(string(text)) {
		fmt.Fprintln(&trimmed, strings.TrimSpace(line))
	}
	identities, err := age.ParseIdentities(strings.NewReader(trimmed.String()))
	if err != nil {
		return Key{}, fmt.Errorf("%w; each line must be a whole secret key, which begins with AGE-SECRET-KEY-, or a comment after #", err)
	}
	switch first := identities[0].(type) {
	case *age.HybridIdentity:
		return Key{first.Recipient(), identities}, nil
	case *age.X25519Identity:
		return Key{first.Recipient(), identities}, nil
	}
	return Key{}, errors.New("its first key is of a kind that cannot encrypt")
}

// IsZero reports whether there is no key.
func (k Key) IsZero() bool { return k.recipient == nil }

// Encrypt passes on to w what write writes.
func (k Key) Encrypt(w io.Writer, write func(io.Writer) error) error {
	if k.IsZero() {
		return write(w)
	}
	encrypting, err := age.Encrypt(w, k.recipient)
	if err != nil {
		return err
	}
	if err := write(encrypting); err != nil {
		return err
	}
	return encrypting.Close()
}

// decrypt returns the backup that is in a file, and whether it was encrypted.
func (k Key) decrypt(file io.Reader) (_ io.Reader, encrypted bool, _ error) {
	const ageMagic = "age-encryption.org/"
	r := bufio.NewReader(file)
	switch start, err := r.Peek(len(ageMagic)); {
	case err != nil && err != io.EOF:
		return nil, false, err
	case string(start) != ageMagic:
		return r, false, nil
	case k.IsZero():
		return nil, true, ErrNoKey
	}
	plain, err := age.Decrypt(r, k.identities...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, true, ErrWrongKey
	}
	return plain, true, damage(err)
}

// damage blames the file's contents for an error, unless they could not be read.
func damage(err error) error {
	if err == nil || unreadable(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func unreadable(err error) bool {
	_, is := errors.AsType[*fs.PathError](err)
	return is
}
