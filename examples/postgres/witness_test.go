//go:build linux

package main

import (
	"os"
	"os/exec"
	"testing"
)

func TestAPromotionNeedsTwoNodesThatAreSureOrAllThree(t *testing.T) {
	sure := func(end lsn) promise { return promise{position: position{Reign: 3, End: end}} }
	doubted := func(end lsn) promise { return promise{InDoubt: true, position: sure(end).position} }
	for name, test := range map[string]struct {
		ours   promise
		theirs []promise
		want   bool
	}{
		"a peer that is behind":             {sure(5), []promise{sure(4)}, true},
		"a peer that is ahead":              {sure(5), []promise{sure(6)}, false},
		"one ahead and one behind":          {sure(5), []promise{doubted(6), sure(4)}, true},
		"the peer is in doubt":              {sure(5), []promise{doubted(4)}, false},
		"the holder is in doubt":            {doubted(5), []promise{sure(4)}, false},
		"all three, after a power cut":      {doubted(5), []promise{doubted(4), doubted(5)}, true},
		"the third has what the copy lacks": {sure(5), []promise{doubted(4), sure(6)}, false},
		"a new cluster":                     {promise{InDoubt: true}, []promise{{InDoubt: true}}, true},
	} {
		if got := test.ours.suffices(test.theirs); got != test.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestTheWitnessTellsAnOldCopy(t *testing.T) {
	for script, doubted := range map[string]bool{
		`true`:                    false,
		`rm -r data; mv old data`: true,
		`cp -a data new; rm -r data; mv new data`:     true,
		`cp -a old/. data`:                            true, // The same inodes, as after a snapshot is rolled back.
		`rm "$0"`:                                     true, // A reboot.
		`cp -a old/. data; rm "$0"`:                   true,
		`sed -i 's/"boot":"./"boot":"x/' "$0" data/*`: true,
	} {
		t.Run(script, func(t *testing.T) {
			n := &node{Dir: t.TempDir()}
			t.Chdir(n.Dir)
			t.Cleanup(func() { os.Remove(n.witnessFile()) })
			runThenAttest := func(script string) {
				if output, err := exec.Command("sh", "-ec", script, n.witnessFile()).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, output)
				}
				if err := n.attest(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			runThenAttest("mkdir data")
			runThenAttest("rm doubt; cp -a data old; echo following >role.conf")
			runThenAttest(script)
			if exists(doubtFile) != doubted || sealed.isSaved() != doubted {
				t.Errorf("in doubt: %v, with the role %q", exists(doubtFile), savedRole())
			}
		})
	}
}
