package state

// A Reader is an ordered map of keys to values: Pebble in a server, plain memory in the simulator.
type Reader interface {
	// Get returns a value that the caller may keep.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan visits the keys in [from, to) in order until visit returns false. The key and value are
	// valid only during the visit.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// Parallel is a Reader that may be scanned by two goroutines at once, and supplies them.
type Parallel interface {
	// Both returns when both have, with their errors.
	Both(one, other func() error) error
}

// Unfinished is the error of a Reader that bounds what a Scan may cost. It has visited every key up to and including
// Last, which is in the range and may have been deleted, and has not looked further.
type Unfinished struct{ Last []byte }

func (Unfinished) Error() string { return "the scan has had its time" }

// A Writer collects changes that reach the disk together or not at all. It copies what it is given,
// and its reads see its own writes.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// HeadKey is where the encoded wire.Head is kept.
var HeadKey = []byte("h")
