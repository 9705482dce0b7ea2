package tenurev1

import (
	"encoding/binary"
	"iter"
	"strings"
)

// Names yields the shards of a roster, each with its place.
func (r *Roster) Names() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for place, rest := 0, r.GetShards(); rest != "" && place < MaxShards; place++ {
			var name string
			if name, rest, _ = strings.Cut(rest, " "); !yield(place, name) {
				return
			}
		}
	}
}

// An OfferedReading is one shard's part of an Offer.
type OfferedReading struct {
	Place           uint64
	Epoch, Position uint64
}

// Add appends a reading.
func (o *Offer) Add(r OfferedReading) {
	for _, number := range [...]uint64{r.Place, r.Epoch, r.Position} {
		o.Readings = binary.AppendUvarint(o.Readings, number)
	}
}

// AppendReadings appends the offer's readings to a list, and reports whether they are well formed.
func (o *Offer) AppendReadings(list []OfferedReading) (_ []OfferedReading, ok bool) {
	for rest := o.GetReadings(); len(rest) > 0; {
		var numbers [3]uint64
		for i := range numbers {
			var size int
			if numbers[i], size = binary.Uvarint(rest); size <= 0 {
				return list, false
			}
			rest = rest[size:]
		}
		list = append(list, OfferedReading{numbers[0], numbers[1], numbers[2]})
	}
	return list, true
}

// validate takes the offer of an accept that names so many shards. It may be nil. Only the leader reads the readings.
func (o *Offer) validate(named int) *Refusal {
	switch {
	case o == nil:
		return nil
	case named > 0:
		return Refuse(Reason_INVALID, "an accept has shards or an offer, and not both")
	case len(o.Readings) == 0 || len(o.Readings) > 3*binary.MaxVarintLen64*MaxShards:
		return Refuse(Reason_INVALID, "an offer must have from 1 to %d readings", MaxShards)
	case Offer_Kind_name[int32(o.Kind)] == "":
		return Refuse(Reason_INVALID, "%d is no kind of position", o.Kind)
	}
	return nil
}
