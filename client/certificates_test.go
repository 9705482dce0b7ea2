package client

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestOnlyARefusalOfThePresentCertificateIsBelieved(t *testing.T) {
	for _, reason := range []pb.Reason{pb.Reason_FORBIDDEN, pb.Reason_STALE_INCARNATION, pb.Reason_HELD} {
		for _, replaced := range []bool{false, true} {
			d := &pb.Delivery{Answers: []*pb.Answer{pb.Refuse(reason, "").Answer(), {}}}
			taken := takeCertificateRefusals(d, func() bool { return replaced }) != nil
			if want := replaced && reason != pb.Reason_HELD; taken != want || (len(d.Answers) == 1) != want {
				t.Errorf("with a certificate that is replaced: %t, %v leaves %v", replaced, reason, d.Answers)
			}
		}
	}
}
