package clock

import (
	"testing"
	"time"

	"tenure/verify/lab/network"
)

func TestAClockFollowsAnotherAndKnowsItsError(t *testing.T) {
	addresses, err := network.Servers(1)
	if err != nil {
		t.Fatal(err)
	}
	address := addresses[0]
	reference, err := Dial(address)
	if err != nil {
		t.Fatal(err)
	}
	defer reference.Close()
	theirs := New(time.Hour)
	if err := theirs.Tell(t.Context(), address); err != nil {
		t.Fatal(err)
	}

	ours, err := reference.Follow(t.Context())
	if off := time.Duration(theirs - ours); err != nil || off.Abs() > answerPatience/2 {
		t.Fatalf("the clock was set %v ahead: %v", off, err)
	}
	const ahead = time.Minute
	reading, err := reference.Compare(theirs - Clock(ahead))
	if err != nil || (reading.Ahead-ahead).Abs() > reading.Error {
		t.Errorf("a clock that is %v ahead read as %+v: %v", ahead, reading, err)
	}
}
