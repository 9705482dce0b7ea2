package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/core/membership"
)

const sparesBesideAMember = `There is a cluster already, so do not create another. If a spare should be a member, see that its disk is mounted and that its
--data-dir is right, and start it again. If a majority has lost its data, stop every server, run ` + "`tenure recover FILE --data-dir DIR`" + `
on those that have some, and ` + "`tenure restore`" + ` into new directories the file that its output says to choose.
`

const majorityLost = `Nothing is granted or renewed, so holders stop leading as their ttls run out. No data is at risk.

  1. Start the servers that do not answer, with their usual command lines and directories, or fix the network to them.
     Once a majority is back the cluster carries on by itself, and holders resume with the same tokens.
  2. Only if their disks are gone for good: stop every server, run ` + "`tenure recover FILE --data-dir DIR`" + ` on each survivor,
     and ` + "`tenure restore`" + ` into new directories the file that its output says to choose. The last writes may be lost.
`

const leaderOutOfReach = `The cluster may well be serving. See that this machine reaches every server's address, or ask from another.
`

const majorityAnswers = `See that they reach each other's Raft ports (--listen + 1) in both directions, and look in their logs for refused
certificates and slow disks.
`

// explainNoLeader asks every server what it knows, after a call for the status has failed. It tells the operator
// what that comes to and what to do, and returns the error to end with.
func (p *program) explainNoLeader(ctx context.Context, o *operator.Operator, err error) error {
	if r := pb.RefusalOf(err); r != nil && !r.Reason.Transient() {
		return err
	}
	found := o.Survey(ctx, surveyPatience)
	if len(found) == 0 {
		return err
	}
	p.say("No leader answers. This is what each server reports:\n\n%v\n", surveyTable(found))
	if slices.ContainsFunc(found, awaitsOthers) {
		p.say("%s", waitingAdvice)
	}
	switch {
	case slices.ContainsFunc(found, hasAsides):
		p.explainAsides(found, asidesWithNoLeader)
		return errors.New("no leader answers, and servers have set their data aside")
	case !slices.ContainsFunc(found, mayHaveServed):
		return errors.New("these servers belong to no cluster. Create one with `tenure cluster init`, or give a member's address as --servers")
	case !slices.ContainsFunc(found, hasServed):
		return err
	case slices.ContainsFunc(found, isSpare):
		p.say("%s", sparesBesideAMember)
		return errors.New("no leader answers, and some of the servers have no data")
	case slices.ContainsFunc(found, awaitsOthers):
		return errors.New("no leader answers, and restarted servers are waiting for the others")
	}
	p.say("%s", diagnose(found))
	return errors.New("no leader answers")
}

// diagnose takes findings of which at least one is a member's.
func diagnose(found []operator.Finding) string {
	for _, f := range found {
		answered := func(other operator.Finding) bool { return other.GetServer().GetName() == f.GetLeader() }
		if f.GetLeader() != "" && !slices.ContainsFunc(found, answered) {
			return fmt.Sprintf("%s follows %s, which does not answer here.\n%s", f.Server.Name, f.Leader, leaderOutOfReach)
		}
	}
	if shortfalls := missingMajorities(found); shortfalls != nil {
		return "The majority is lost: " + strings.Join(shortfalls, "; and ") + ".\n" + majorityLost
	}
	return "A majority of the voters answers, but has no leader that does.\n" + majorityAnswers
}

// missingMajorities describes each set of voters that a decision needs, and of which too few have answered.
func missingMajorities(found []operator.Finding) (shortfalls []string) {
	newest := slices.MaxFunc(found, func(a, b operator.Finding) int {
		return cmp.Compare(a.GetConfiguration().GetNumber(), b.GetConfiguration().GetNumber())
	})
	answered := func(id uint64) bool {
		return slices.ContainsFunc(found, func(f operator.Finding) bool { return f.GetServer().GetId() == id })
	}
	for _, voters := range membership.Deciders(newest.Configuration) {
		if margin := membership.Margin(answered, voters); margin < 0 {
			absent := slices.DeleteFunc(slices.Clone(voters), func(s *pb.Server) bool { return answered(s.Id) })
			shortfalls = append(shortfalls, fmt.Sprintf("of the voters %s, there is no answer from %s, and %d of those must come back",
				names(voters), names(absent), -margin))
		}
	}
	return shortfalls
}

func isSpare(f operator.Finding) bool { return f.Err == nil && f.Configuration == nil }

// hasServed leaves out a founder that an interrupted init has only reserved.
func hasServed(f operator.Finding) bool {
	return f.GetAppliedIndex() > 0 || f.GetConfiguration() != nil && !f.Configuration.First()
}

// mayHaveServed includes a server that does not answer, which may have the only copy.
func mayHaveServed(f operator.Finding) bool { return f.Err != nil || hasServed(f) }
