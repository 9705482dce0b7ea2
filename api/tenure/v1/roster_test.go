package tenurev1

import (
	"maps"
	"math"
	"slices"
	"testing"
)

func TestAnOfferGivesBackItsReadingsAndNoPartOfOne(t *testing.T) {
	want, offer := []OfferedReading{{0, 0, 0}, {4095, math.MaxUint64, 300}}, &Offer{}
	for _, r := range want {
		offer.Add(r)
	}
	if got, ok := offer.AppendReadings(nil); !ok || !slices.Equal(got, want) {
		t.Errorf("it has %v, %v", got, ok)
	}
	for offer.Readings = offer.Readings[:len(offer.Readings)-1]; len(offer.Readings) > 3; offer.Readings = offer.Readings[:len(offer.Readings)-1] {
		if _, ok := offer.AppendReadings(nil); ok {
			t.Errorf("%x is taken for whole", offer.Readings)
		}
	}
}

func TestARosterYieldsItsNamesInTheirPlaces(t *testing.T) {
	if got := maps.Collect((&Roster{Shards: "a/1 é "}).Names()); !maps.Equal(got, map[int]string{0: "a/1", 1: "é"}) {
		t.Errorf("it yields %v", got)
	}
}
