package cli

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// In the middle of a swap of s1, s2 and s3 for s3, s4 and s5, both sets need a majority.
func TestAnOutageIsDiagnosedByWhoAnswers(t *testing.T) {
	joint := &pb.Configuration{Number: 3, Joint: true}
	for id := uint64(1); id <= 5; id++ {
		joint.Servers = append(joint.Servers, &pb.Server{Id: id, Name: fmt.Sprint("s", id), Role: pb.Voter, Leaving: id < 3, Joining: id > 3})
	}
	for _, c := range []struct {
		answering    []uint64
		leader, want string
	}{
		{[]uint64{1, 2, 3}, "", "the majority is lost: of the voters s3 s4 s5, there is no answer from s4 s5, and 1 of those must come back"},
		{[]uint64{1, 3, 4}, "", "a majority of the voters answers, but has no leader that does"},
		{[]uint64{1}, "s3", "s1 follows s3, which does not answer here"},
	} {
		var found []operator.Finding
		for _, s := range joint.Servers {
			f := operator.Finding{Err: errors.New("no answer")}
			if slices.Contains(c.answering, s.Id) {
				f = operator.Finding{Description: &pb.Description{Server: s, Configuration: joint, Leader: c.leader}}
			}
			found = append(found, f)
		}
		if _, got := diagnose(found); got.Error() != c.want {
			t.Errorf("with %v answering: %q, want %q", c.answering, got, c.want)
		}
	}
}
