package api

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/network/certs"
)

func TestACertificateThatNamesNoShardsOutlastsARollingUpgrade(t *testing.T) {
	s := idleServer()
	caller := certs.Caller{Role: certs.Node, Name: "n", Expires: time.Now().Add(time.Hour), Certificate: &pb.Certificate{}, Unscoped: true}
	for version, refused := range map[uint32]bool{9: false, 10: true} {
		s.host.Status.Store(&replica.Status{View: &pb.View{Configuration: &pb.Configuration{Version: version}}})
		if refusal := s.refuseCertificate(caller); (refusal != nil) != refused {
			t.Errorf("at version %d the refusal is %v", version, refusal)
		}
	}
}
