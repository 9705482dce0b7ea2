package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tenure/verify/history"
)

const ttl = 10 * time.Second

func at(seconds float64) history.Time { return time.Duration(seconds * float64(time.Second)) }

// parse reads a history of shard 0, whose key 0 is preloaded. A line is
//
//	SENT ENDED nNODE KIND [tTOKEN] [kKEY] [vVALUE] [hHOLDER] [@ATTEMPT] OUTCOME [final] [doubt] [all] [withheld]
//
// or "TIME TIME nNODE killed". Times are seconds, and the value v0 is the preloaded one.
func parse(t *testing.T, script string) *history.Record {
	t.Helper()
	r := new(history.Record)
	r.Add(history.Setup{TTL: ttl, Keys: 1})
	number := func(s string) float64 {
		n, err := strconv.ParseFloat(s, 64)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	words := map[string]func(*history.Op){
		"final":    func(op *history.Op) { op.Flags |= history.Final },
		"doubt":    func(op *history.Op) { op.Flags |= history.Doubt },
		"all":      func(op *history.Op) { op.Flags |= history.KeepsAll },
		"withheld": func(op *history.Op) { op.Flags |= history.Withheld },
		"v0":       func(op *history.Op) { op.Value = history.Preloaded(0, 0) },
		"killed": func(op *history.Op) {
			r.Add(history.NodeChange{At: op.Sent, Nodes: []int32{op.Node}, Now: history.Killed})
		},
	}
	for kind := range history.Kinds {
		words[kind.String()] = func(op *history.Op) { op.Kind = kind }
	}
	for outcome := range history.Failed + 1 {
		words[outcome.String()] = func(op *history.Op) { op.Outcome = outcome }
	}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		fields := strings.Fields(line)
		op := history.Op{Due: at(number(fields[0])), Sent: at(number(fields[0])), Ended: at(number(fields[1]))}
		for _, word := range fields[2:] {
			if set, ok := words[word]; ok {
				set(&op)
				continue
			}
			switch n := number(word[1:]); word[0] {
			case 'n':
				op.Node = int32(n)
			case 't':
				op.Token = uint64(n)
			case 'k':
				op.Key = int32(n)
			case 'v':
				op.Value = history.Value(n)
			case 'h':
				op.Holder = int32(n)
			case '@':
				op.Attempt = at(n)
			}
		}
		if op.Kind != 0 {
			r.Ops = append(r.Ops, op)
		}
	}
	return r
}

func checksOf(violations []Violation) (checks []Check) {
	for _, v := range violations {
		checks = append(checks, v.Check)
	}
	return checks
}

// Each case is one history with a blank in it, filled in once lawfully and once not.
func TestAnswers(t *testing.T) {
	for _, c := range []struct {
		name, story, legal, illegal string
		want                        Check
	}{
		{"a grant before the last lease has lapsed", `
			1 2 n1 acquire t5 ok
			%s n2 acquire t6 ok`, "10 11", "10 10.9", TwoHolders},
		{"a renewal puts off the lapse", `
			1 2 n1 acquire t5 ok
			4 5 n1 renew t5 %s
			12 13 n2 acquire t6 ok`, "unknown", "ok", TwoHolders},
		{"the ttl runs from the attempt that was answered", `
			1 6 n1 acquire t5 %s ok
			12 13 n2 acquire t6 ok`, "@2", "@5", TwoHolders},
		{"holding ends when the release is sent", `
			1 2 n1 acquire t5 ok
			%s 0 n1 release t5 unknown
			4 5 n2 acquire t6 ok`, "3", "6", TwoHolders},
		{"a renewal answered after the release does not bring the lease back", `
			1 2 n1 acquire t5 ok
			2 4 n1 renew t5 ok
			3 5 n1 release %s unknown
			6 7 n2 acquire t6 ok`, "t5", "t4", TwoHolders},
		{"a killed node holds nothing", `
			1 2 n1 acquire t5 ok
			3 3 %s killed
			4 5 n2 acquire t6 ok`, "n1", "n3", TwoHolders},
		{"being told that a token is stale does not make an early expiry right", `
			1 2 n1 acquire t5 ok
			3 4 n1 renew t5 stale
			%s n2 acquire t6 ok`, "11 12", "5 6", TwoHolders},
		{"tokens rise", `
			1 2 n1 acquire t5 ok
			20 21 n2 acquire %s ok`, "t6", "t4", TokenOrder},
		{"a repeated acquire returns the same token, but only to the holder", `
			1 2 n1 acquire t5 ok
			20 21 %s acquire t5 ok`, "n1", "n2", TokenOrder},
		{"a released token is not granted again", `
			1 2 n1 acquire t5 ok
			3 4 n1 release t5 ok
			5 6 n1 acquire %s ok`, "t6", "t5", StaleToken},
		{"a lapsed lease resumes only if nobody was granted it", `
			1 2 n1 acquire t5 ok
			12 13 n2 acquire t6 %s
			30 31 n1 renew t5 ok`, "unknown", "ok", StaleToken},
		{"a superseded token cannot write", `
			1 2 n1 acquire t5 ok
			12 13 n2 acquire t6 ok
			14 15 n1 write t5 v1 %s`, "stale", "ok", StaleToken},
		{"a released token is stale before the next grant", `
			1 2 n1 acquire t5 ok
			3 4 n1 release t5 ok
			%s 6 n1 write t5 v1 ok`, "3.5", "5", StaleToken},
		{"a token that was refused is dead for good", `
			1 2 n1 acquire t5 ok
			12 13 n1 renew t5 %s
			14 15 n1 renew t5 ok`, "refused", "stale", StaleToken},
		{"a lease is released once", `
			1 2 n1 acquire t5 ok
			3 5 n1 release t5 ok
			4 6 n1 release t5 %s`, "stale", "ok", StaleToken},
		{"an acknowledged write is there at the end", `
			1 2 n1 acquire t5 ok
			3 4 n1 write t5 v1 ok
			5 6 n1 write t5 v2 %s
			7 8 n0 read v1 ok final`, "unknown", "ok", LostWrite},
		{"so is a preloaded key", `
			7 8 n0 read %s ok final`, "k1", "k0", LostWrite},
		{"a probe does not answer from old state", `
			1 2 n1 acquire t5 ok
			3 4 n1 write t5 v1 ok
			%s 6 n3 probe v0 ok`, "3.9", "5", Linearizability},
		{"an unknown write takes effect at most once", `
			1 2 n1 acquire t5 ok
			3 0 n1 write t5 v1 unknown
			4 5 n2 read v1 ok
			6 7 n1 write t5 v2 ok
			8 9 n2 read %s ok`, "v2", "v1", Linearizability},
		{"an unknown write cannot land behind the fence", `
			1 2 n1 acquire t5 ok
			3 0 n1 write t5 v1 unknown
			12 13 n2 acquire t6 ok
			%s 15 n3 read v0 ok
			16 17 n3 read v1 ok`, "12.5", "14", Linearizability},
		{"not even when only another key shows that the fence had moved", `
			1 2 n1 acquire t5 ok
			3 0 n1 write t5 k0 v1 unknown
			11 30 n2 acquire t6 ok
			12 0 n2 write t6 k1 v2 unknown
			13 14 n3 read k1 %s ok
			15 16 n3 read k0 v0 ok
			17 18 n3 read k0 v1 ok`, "", "v2", Linearizability},
		{"a refused write has no effect, unless an earlier copy had", `
			1 2 n1 acquire t5 ok
			3 12 n1 write t5 v1 stale %s
			13 14 n2 read v1 ok`, "doubt", "", Linearizability},
		{"nothing is read before it is written", `
			1 2 n1 acquire t5 ok
			3 %s n2 read v1 ok
			5 6 n1 write t5 v1 ok`, "5.5", "4", Linearizability},
		{"a lookup may see a grant that its holder never heard of", `
			1 0 %s acquire unknown
			5 6 n3 lookup h1 t5 ok`, "n1", "n2", Linearizability},
		{"a lookup does not name a former holder", `
			1 2 n1 acquire t5 ok
			12 13 n2 acquire t6 ok
			14 15 n3 lookup %s ok`, "h2 t6", "h1 t5", Linearizability},
		{"a shard that was vacant needs a new token", `
			1 2 n1 acquire t5 ok
			12 13 n3 lookup ok
			14 15 n1 acquire %s ok`, "t6", "t5", StaleToken},
		{"held means held", `
			1 2 n1 acquire t5 ok
			3 4 n1 release t5 ok
			%s 6 n2 acquire held`, "3.5", "5", Linearizability},
	} {
		t.Run(c.name, func(t *testing.T) {
			legal := parse(t, fmt.Sprintf(c.story, c.legal))
			if found := Answers(legal); len(found) > 0 {
				t.Errorf("the legal history was rejected: %v", found)
			}
			if s, _ := newRun(legal).newShard(0); s.deduce() != nil {
				t.Errorf("no order was deduced for the legal history: %v", s.deduce())
			}
			found := Answers(parse(t, fmt.Sprintf(c.story, c.illegal)))
			if !slices.Equal(checksOf(found), []Check{c.want}) {
				t.Errorf("got %v, want one %s", found, c.want)
			}
		})
	}
}

func TestProofLeavesOutBystanders(t *testing.T) {
	found := Answers(parse(t, `
		1 2 n1 acquire t5 ok
		3 4 n1 write t5 v1 ok
		4 5 n1 renew t5 ok
		5 6 n1 write t5 v2 ok
		5 6 n1 write t5 k1 v3 ok
		7 8 n2 read v1 ok`))
	want := `linearizability: a read of key 0 of shard 0 returned a value that had been overwritten
    3.000000 .. 4.000000  node 1: write shard 0 token 5 key 0 = #1 -> ok
    5.000000 .. 6.000000  node 1: write shard 0 token 5 key 0 = #2 -> ok
    7.000000 .. 8.000000  node 2: read shard 0 key 0 -> #1`
	if len(found) != 1 || found[0].String() != want {
		t.Errorf("got %v\nwant %s", found, want)
	}
}

func TestClockErrorHidesOnlyWhatIsShorter(t *testing.T) {
	for each, want := range map[time.Duration][]Check{300 * time.Millisecond: nil, 200 * time.Millisecond: {TwoHolders, Linearizability}} {
		r := parse(t, `
			1 2 n1 acquire t5 ok
			3 4 n1 write t5 v1 ok
			4.5 5 n2 read v0 ok
			10 10.5 n2 acquire t6 ok`)
		r.Add(history.Origin{Machine: "a", ClockError: each}, history.Origin{Machine: "b", ClockError: each})
		if found := Answers(r); !slices.Equal(checksOf(found), want) {
			t.Errorf("with clocks off by %v each: got %v, want %v", each, found, want)
		}
	}
}

func TestAHeartbeatThatKeepsAllRenewsAGrantThatIsOnItsWay(t *testing.T) {
	const granted, regranted = "1 18 n1 acquire t5 ok\n", "\n22 23 n2 acquire t6 ok"
	for heartbeats, overlap := range map[string]bool{
		"8 9 n1 heartbeat ok all\n16 17 n1 heartbeat ok all": true,
		"16 17 n1 heartbeat ok all":                          false,
	} {
		if found := Answers(parse(t, granted+heartbeats+regranted)); overlap != (len(found) > 0) {
			t.Errorf("%s\ngave %v", heartbeats, found)
		}
	}
}

func TestAHeartbeatThatKeepsAllRenewsWhatIsHeldWhenItIsAnswered(t *testing.T) {
	const granted, regranted = "1 2 n1 acquire t5 ok\n", "\n22 23 n2 acquire t6 ok"
	for heartbeats, overlap := range map[string]bool{
		"8 9 n1 heartbeat ok all\n16 17 n1 heartbeat ok all":                                    true,
		"0 0.5 n1 heartbeat ok all\n10.2 10.7 n1 heartbeat ok all\n20 20.1 n1 heartbeat ok all": true,
		"8 9 n1 heartbeat ok all\n16 19 n1 heartbeat ok all":                                    false, // It had lapsed.
		"14 15 n1 heartbeat ok all":                                                             false,
		"8 9 n1 heartbeat ok all\n16 17 n1 heartbeat ok":                                        false,
		"8 9 n1 heartbeat ok all\n16 17 n1 heartbeat unknown all":                               false,
		"8 9 n3 heartbeat ok all\n16 17 n3 heartbeat ok all":                                    false,
		"3 3 n1 killed\n8 9 n1 heartbeat ok all\n16 17 n1 heartbeat ok all":                     false,
	} {
		found := Answers(parse(t, granted+heartbeats+regranted))
		if overlap != (len(found) > 0) || overlap && found[0].Check != TwoHolders {
			t.Errorf("%s\ngave %v", heartbeats, found)
		}
	}
}

func TestAHeartbeatRenewsAllButWhatItWithholds(t *testing.T) {
	const kept, regranted = "1 2 n1 acquire t5 ok\n8 9 n1 heartbeat ok all\n16 17 n1 heartbeat ok all\n", "\n22 23 n2 acquire t6 ok"
	for withheld, overlap := range map[string]bool{
		"16 17 n1 heartbeat t5 refused withheld": false,
		"16 17 n1 heartbeat t4 refused withheld": true,
		"16 17 n3 heartbeat t5 refused withheld": true,
		"14 15 n1 heartbeat t5 refused withheld": true,
	} {
		if found := Answers(parse(t, kept+withheld+regranted)); overlap != (len(found) > 0) {
			t.Errorf("%s\ngave %v", withheld, found)
		}
	}
}
