package replica_test

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// If s2 is rebooting, a repair can begin before the seat of s3 is vacated. Only the newcomer can then say what became of that voter.
func TestAPowerCutInARepairWaitsForNoDataThatIsSetAside(t *testing.T) {
	for reboot := time.Duration(0); reboot < 400*time.Millisecond; reboot += 20 * time.Millisecond {
		s := played(t, "back-up s3", "ask s1 put k v", "run 2s", "off s3", "restore-blocks s3", "start s3")
		s3, old := s.Server("s3"), s.Server("s3").ID()
		s.RunUntil(world.Promptly, func() bool { return s3.ID() != old })
		s.playAll("run 200ms", "off s2", "run "+reboot.String(), "start s2")
		if !s.RunUntil(world.Promptly, func() bool { return s3.Up() && s3.Status().Description.Stage == pb.Description_JOINING }) {
			t.Fatalf("no repair began (%v)", s.Err())
		}
		s.playAll("off s1 s2", "run 100ms", "off s3", "start s1 s2 s3")
		if !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) {
			t.Errorf("after a reboot of %v, s1 awaits %v, and s2 %v (%v)",
				reboot, s.Server("s1").Status().Description.Awaits, s.Server("s2").Status().Description.Awaits, s.Err())
		}
	}
}
