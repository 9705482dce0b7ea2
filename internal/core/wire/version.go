package wire

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
)

// A version covers every format here, and the files and frames around them. A cluster is at one version, which is in its
// configuration, and its servers write and send only what that version has. So a build that knows two can serve beside the
// one before it, and give way to it again, until an operator raises the cluster's. CONTRIBUTING.md says how to add one.
const (
	Oldest  = 10 // The oldest that this build can serve in.
	Version = 11 // The newest.
)

// A leader puts in each Batch the rules of the cluster's version. A change to what a command does needs a new number,
// and must leave the batches that have an earlier one doing as they did.
const (
	RulesOf9  = 7
	RulesOf10 = 8
	RulesOf11 = 9

	Rules         = RulesOf11 // Of Version.
	rulesOfOldest = RulesOf10
)

// introduced has the version of each field and enum value that came after Oldest, by a name such as "tenure.wire.Command.warn".
// That is enough to keep it out of the log until the cluster is at that version.
var introduced = map[protoreflect.FullName]uint32{
	"tenure.v1.RegisterRequest.name_lock": 11,
	"tenure.v1.Candidacy.quorum":          11,
	"tenure.wire.Choice.declared":         11,
	"tenure.wire.Reported.Shard.MISSED":   11,
}

// Build returns the versions of this build.
func Build() *pb.Build { return &pb.Build{Oldest: Oldest, Newest: Version} }

// RulesAt returns the rules of a cluster at that version.
func RulesAt(version uint32) uint32 {
	switch {
	case version >= Version:
		return Rules
	case version == Oldest:
		return rulesOfOldest
	case version == 9: // Nothing is logged by these or the next, but the entry that raises the version goes by them.
		return RulesOf9
	}
	return RulesOf9 - 1
}

// ServedAt returns the version at which a cluster serves. One that is older than Oldest is raised by its first leader.
func ServedAt(version uint32) uint32 { return max(version, Oldest) }

// ErrVersion marks what is of another version than this build's. It is not damage, and must be left as it is.
var ErrVersion = errors.New("wrong version of Tenure")

// Outgrown refuses something that has reached a version beyond a build's.
func Outgrown(b *pb.Build, what string, version uint32) error {
	if version <= b.Newest {
		return nil
	}
	return fmt.Errorf("%w: %s is at version %d, and this build knows only %s: run one that knows version %[3]d", ErrVersion, what, version, b.Versions())
}
