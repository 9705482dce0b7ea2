package process

import (
	"fmt"
	"testing"
)

func TestSeating(t *testing.T) {
	for _, c := range []struct {
		cores, servers, perServer int
		want                      string
	}{
		{8, 4, 1, "{[[0] [1] [2] [3]] [4 5 6 7]}"},
		{8, 10, 2, "{[[0 1] [2 3] [4 5]] [6 7]}"},
		{2, 8, 1, "{[[0] [1]] [0 1]}"},
		{2, 3, 4, "{[[0 1]] [0 1]}"},
	} {
		cores := []int{0, 1, 2, 3, 4, 5, 6, 7}[:c.cores]
		if got := fmt.Sprint(Seat(cores, 3, c.servers, c.perServer)); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
