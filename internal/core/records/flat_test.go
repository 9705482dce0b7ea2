package records

import (
	"reflect"
	"testing"
	"unsafe"

	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
)

func TestAShardIsThreeCacheLinesAndAFlatRecordOne(t *testing.T) {
	if s, f := unsafe.Sizeof(lease.Shard{}), unsafe.Sizeof(flat{}); s != 192 || f != 64 || unsafe.Offsetof(lease.Shard{}.Name) != 64 {
		t.Errorf("a shard has %d bytes, with its name at %d, and a flat record %d", s, unsafe.Offsetof(lease.Shard{}.Name), f)
	}
}

// A field that is added to a Record must go into a flat one, or else keep the record whole.
func TestEveryFieldOfARecordIsKept(t *testing.T) {
	var r stored
	var try func(field reflect.Value)
	try = func(field reflect.Value) {
		switch field.Kind() {
		case reflect.Struct:
			for i := range field.NumField() {
				try(field.Field(i))
			}
			return
		case reflect.Bool:
			field.SetBool(true)
		case reflect.String:
			field.SetString("n1")
		case reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		default:
			field.Set(reflect.ValueOf(1).Convert(field.Type()))
		}
		rs := newColumns()
		if got := rs.read(1, rs.write(1, noRecord, &r), new(members)); !reflect.DeepEqual(got, r.Record) {
			t.Errorf("%+v is read as %+v", r.Record, got)
		}
		field.SetZero()
	}
	try(reflect.ValueOf(&r.Record).Elem())
}

func TestANameIsKeptOnlyWhileARecordHasIt(t *testing.T) {
	rs, forms := newColumns(), map[lease.ShardID]form{}
	write := func(id lease.ShardID, names ...string) {
		r := &stored{succession.Record{Quorum: succession.Quorum{Members: names, Copies: 1}}, names[0]}
		forms[id] = rs.write(id, forms[id], r)
		if got := rs.read(id, forms[id], new(members)); !got.Quorum.Equal(r.Quorum) || rs.payer(id, forms[id]) != r.payer {
			t.Errorf("the quorum %v is read as %v, and its payer as %q", names, got.Quorum, rs.payer(id, forms[id]))
		}
	}
	write(1, "a", "b", "c")
	write(2, "b", "c", "d")
	write(1, "b", "e")
	write(2, "a", "b", "c", "d", "e")
	write(2, "f")
	if rs.roster.ids.Len() != 3 || rs.paidBy("a") != 0 || rs.paidBy("b") != 1 || rs.paidBy("e") != 0 || rs.paidBy("f") != 1 {
		t.Errorf("the roster has %v", rs.roster.entries)
	}
}
