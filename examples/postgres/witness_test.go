//go:build linux

package main

import (
	"os"
	"os/exec"
	"testing"

	"tenure/verify/known"
)

func TestAPromotionNeedsTwoNodesThatAreSureOrAllThree(t *testing.T) {
	sure := func(end lsn) promise { return promise{position: position{Reign: 3, End: end}} }
	doubted := func(end lsn) promise { return promise{InDoubt: true, position: sure(end).position} }
	marked := func(end, mark lsn) promise { return promise{Mark: sure(mark).position, position: sure(end).position} }
	forked := func(p promise) promise { p.Forked = true; return p }
	contradicted := func(p promise) promise { p.contradicted = true; return p }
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
		"the peer is short of the mark":     {sure(5), []promise{marked(4, 5)}, true},
		"both are":                          {sure(5), []promise{marked(4, 6)}, false},
		"all three are, after a restore":    {sure(5), []promise{marked(4, 6), marked(5, 6)}, true},
		"the peer's branch lacks the mark":  {sure(5), []promise{forked(marked(9, 5))}, true},
		"the holder's does":                 {forked(sure(9)), []promise{marked(5, 5), forked(marked(8, 5))}, false},
		"that of both does":                 {forked(sure(9)), []promise{forked(marked(8, 5))}, false},
		"the two fork after the mark":       {sure(9), []promise{contradicted(marked(6, 5))}, false},
		"both peers contradict the holder":  {sure(9), []promise{contradicted(marked(6, 5)), contradicted(marked(6, 5))}, false},
		"only one does":                     {sure(9), []promise{contradicted(marked(6, 5)), marked(5, 5)}, true},
		"a new cluster":                     {promise{InDoubt: true}, []promise{{InDoubt: true}, {InDoubt: true}}, true},
		"two that only look new":            {promise{InDoubt: true}, []promise{{InDoubt: true}}, false},
	} {
		if got := test.ours.suffices(test.theirs); got != test.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// The third node is empty, and promises nothing until there is a primary to clone.
func TestANodeThatHasRebootedIsPromotedBesideAnEmptyOne(t *testing.T) {
	bug := known.Bug(t, "pg-reboot-beside-an-empty-node")
	rebooted := promise{InDoubt: doubtsAfter(t, `rm "$0"`), position: position{Reign: 3, End: 5}}
	sure := promise{position: rebooted.position}
	if !rebooted.suffices([]promise{sure}) && !sure.suffices([]promise{rebooted}) {
		bug.Errorf("neither is promoted, though both have every commit")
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

// doubtsAfter gives a node that is sure of itself some WAL, and runs a script between each of its stamps and the next.
// A script has the witness as $0 and a segment's path within the data as $1. It begins at a new tick of the file system's clock.
func doubtsAfter(t *testing.T, scripts ...string) bool {
	n := &node{Dir: t.TempDir()}
	t.Chdir(n.Dir)
	t.Cleanup(func() { os.Remove(n.witnessFile()) })
	const (
		begin = `mkdir -p data/pg_wal; echo 15 >data/PG_VERSION; truncate -s 8K data/$1`
		tick  = `touch before; until touch now; test now -nt before; do :; done; `
	)
	for _, script := range append([]string{begin, "rm doubt"}, scripts...) {
		if output, err := exec.Command("bash", "-ec", tick+script, n.witnessFile(), "pg_wal/000000010000000000000000").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		if err := n.attest(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	return exists(doubtFile)
}

func TestTheWitnessTellsACopyThatHasTheLastStamp(t *testing.T) {
	for restore, doubted := range map[string]bool{
		`true`:                 false,
		`cp -a old/. data`:     true,
		`cp -a old/$1 data/$1`: true, // As rsync does.
		`mv data/$1 data/${1%0}1; touch -d yesterday data/${1%0}1`:                                      false, // It is recycled.
		`echo '# reign of token 1 from 4096' >data/pg_wal/00000001.history; cp -a old/$1 data/${1/1/2}`: false, // A promotion is cut short.
		`cp -r old/. data`:                                true,
		`tar -C old -c . | tar -C data -x`:                true,
		`find data -mindepth 1 -delete; cp -a old/. data`: true,
	} {
		t.Run(restore, func(t *testing.T) {
			if got := doubtsAfter(t, "cp -a data old; echo more >>data/$1; "+restore); got != doubted {
				t.Errorf("in doubt: %v", got)
			}
		})
	}
}

func TestAVolumeThatIsMountedAgainLeavesATrace(t *testing.T) {
	image, volume := t.TempDir()+"/image", t.TempDir()
	mounted := func(script string) string {
		if output, err := exec.Command("sh", "-ec", script+`; mount -o loop "$0" "$1"`, image, volume).CombinedOutput(); err != nil {
			t.Skipf("nothing can be mounted: %v: %s", err, output)
		}
		defer exec.Command("umount", "--lazy", volume).Run()
		first := traces(volume)
		if again := traces(volume); again != first {
			t.Errorf("under one mount they are %q, and then %q", first, again)
		}
		return first
	}
	first := mounted(`touch "$1/PG_VERSION"; truncate -s 8M "$0"; mkfs.ext4 -q -d "$1" "$0"`)
	if second := mounted(`cp "$0" "$0.copy"; mv "$0.copy" "$0"`); first == second {
		t.Errorf("they are %q under both mounts", first)
	}
}

// Only the WAL is put back, and without its time, so it looks as if PostgreSQL had written it.
func TestTheWitnessDoubtsAServerThatHasEndedUnwatched(t *testing.T) {
	if !doubtsAfter(t, `sed -i 's/"postmaster":0/"postmaster":1/' "$0"; cp -a data old; echo more >>data/$1; cp old/$1 data/$1`) {
		t.Error("a node that has lost WAL is not in doubt")
	}
}
