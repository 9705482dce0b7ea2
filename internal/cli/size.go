package cli

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
)

// A size is a flag that counts bytes. It reads 100MiB, 1.5GB and 1000000 alike.
type size int64

// A smaller number with no unit was meant to have one. As bytes, a quota of 8 on one voter would refuse every put in the cluster.
const leastBareSize = 64 << 10

func (s *size) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size, such as 100MiB or 2GB", text)
	}
	if bare, _ := strconv.ParseFloat(string(text), 64); 0 < bare && bare < leastBareSize {
		return fmt.Errorf("%s would be bytes; give a unit, as in %[1]sMiB or %[1]sGiB", text)
	}
	*s = size(n)
	return nil
}

func (s size) String() string { return humanize.IBytes(uint64(s)) }
