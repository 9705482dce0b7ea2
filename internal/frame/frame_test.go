package frame

import (
	"bytes"
	"testing"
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
