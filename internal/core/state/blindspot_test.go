package state

import (
	"hash/crc32"
	"slices"
	"testing"
)

func TestADigestSeesDamageThatTheStoresChecksumCannot(t *testing.T) {
	value := []byte("12345678 a value that was acknowledged")
	damaged := slices.Clone(value)
	for i, b := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // The polynomial of CRC-32C.
		damaged[10+i] ^= b
	}
	if table := crc32.MakeTable(crc32.Castagnoli); crc32.Checksum(value, table) != crc32.Checksum(damaged, table) {
		t.Fatal("the checksum sees the damage")
	}
	disk := newServer(t).disk
	disk["ma\x00k"] = string(value)
	sound := sums(t, disk)
	if disk["ma\x00k"] = string(damaged); slices.Equal(sums(t, disk), sound) {
		t.Error("the damage goes unseen")
	}
}
