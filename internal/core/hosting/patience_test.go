package hosting

import "testing"

func TestPatienceWaitsOutADownloadAndNotAServerThatLosesGround(t *testing.T) {
	var p Patience
	for _, step := range []struct {
		when        string
		downloading bool
		size, room  int64
		want        int64
	}{
		{"nobody is behind", false, 10, 10_000, 100},
		{"one is stuck", false, 100, 10_000, 100},
		{"it downloads", true, 510, 10_000, 600},
		{"it installs, and loses ground", false, 560, 10_000, 600},
		{"it gains", false, 310, 10_000, 400},
		{"it loses what it had gained", false, 400, 10_000, 400},
		{"it has caught up", false, 10, 10_000, 100},
		{"another downloads, and the disk fills", true, 600, 400, 500},
		{"the disk is into its reserve", true, 100, -100, 0},
	} {
		if got := p.Limit(Backlog{Downloading: step.downloading, Size: step.size, Keep: 10, Slack: 100, Room: step.room}); got != step.want {
			t.Errorf("when %s the limit is %d, want %d", step.when, got, step.want)
		}
	}
}

func TestARestartDoesNotGiveUpAServerThatIsCatchingUp(t *testing.T) {
	if got := new(Patience).Limit(Backlog{Size: 510, Keep: 10, Slack: 100, Room: 10_000}); got != 600 {
		t.Errorf("the limit is %d", got)
	}
}
