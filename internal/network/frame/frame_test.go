package frame

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestEveryFlippedBitAndEveryCutIsNoticed(t *testing.T) {
	var whole bytes.Buffer
	if err := Write(&whole, []byte("a payload")); err != nil {
		t.Fatal(err)
	}
	if payload, err := Read(bytes.NewReader(whole.Bytes()), nil); string(payload) != "a payload" {
		t.Fatalf("read back %q, %v", payload, err)
	}
	for bit := range 8 * whole.Len() {
		flipped := bytes.Clone(whole.Bytes())
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, whole.Bytes()[:bit/8], make([]byte, bit)} {
			if payload, err := Read(bytes.NewReader(damaged), nil); err == nil {
				t.Errorf("%x was read as %q", damaged, payload)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	var seed bytes.Buffer
	_ = Write(&seed, []byte("seed"))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, err := Read(bytes.NewReader(data), nil)
		var again bytes.Buffer
		if err == nil && (Write(&again, payload) != nil || !bytes.HasPrefix(data, again.Bytes())) {
			t.Errorf("%x was read as %x", data, payload)
		}
	})
}

// FuzzCut holds Cut to what ReadAtMost makes of the same bytes.
func FuzzCut(f *testing.F) {
	first, _ := AppendMessage(nil, wrapperspb.String("seed"))
	both, _ := AppendMessage(first, wrapperspb.String(""))
	for n := range len(both) + 1 {
		f.Add(both[:n], uint8(6))
		f.Add(both[n:], uint8(5))
	}
	f.Fuzz(func(t *testing.T, data []byte, limit uint8) {
		payload, rest, err := Cut(data, uint32(limit))
		unread := bytes.NewBuffer(data)
		want, readErr := ReadAtMost(unread, nil, uint32(limit))
		var agrees bool
		switch {
		case readErr == nil:
			agrees = err == nil && payload != nil && bytes.Equal(payload, want) && bytes.Equal(rest, unread.Bytes())
		case errors.Is(readErr, ErrDamaged):
			agrees = errors.Is(err, ErrDamaged)
		default:
			agrees = err == nil && payload == nil && bytes.Equal(rest, data)
		}
		if !agrees {
			t.Errorf("%x was cut into %x and %x (%v), but read as %x (%v)", data, payload, rest, err, want, readErr)
		}
	})
}
