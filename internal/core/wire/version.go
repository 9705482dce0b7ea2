package wire

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
)

// A version covers every format here, and the files and frames around them. A cluster is at one version, which is in its
// configuration, and its servers write and send only what that version has. So a build that knows two can serve beside the
// one before it, and give way to it again, until an operator raises the cluster's. docs/design/versions.md says how to add one.
const (
	Oldest  = 6 // The oldest that this build can serve in.
	Version = 6 // The newest.
)

// introduced has the version of each field and enum value that came after Oldest, such as "tenure.wire.Command.warn".
// That is enough to keep it out of the log until the cluster has that version.
var introduced = map[protoreflect.FullName]uint32{}

// Build returns the versions of this build.
func Build() *pb.Build { return &pb.Build{Oldest: Oldest, Newest: Version} }

// ErrVersion marks what is of another version than this build's. It is not damage, and must be left as it is.
var ErrVersion = errors.New("wrong version of Tenure")

// Outgrown refuses something that has reached a version beyond a build's.
func Outgrown(b *pb.Build, what string, version uint32) error {
	if version <= b.Newest {
		return nil
	}
	return fmt.Errorf("%w: %s is at version %d, and this build knows only %s: run one that knows version %[3]d", ErrVersion, what, version, b.Versions())
}

// Readable refuses a directory or a file whose version this build does not know.
func Readable(what string, version uint32) error {
	const firstUpgradable = 6
	switch {
	case version < firstUpgradable:
		return fmt.Errorf("%w: %s is at version %d, and there is no upgrade from a version before %d: run the build that wrote it", ErrVersion, what, version, firstUpgradable)
	case version < Oldest:
		return fmt.Errorf("%w: %s is at version %d, and this build knows only %s: upgrade one version at a time", ErrVersion, what, version, Build().Versions())
	}
	return Outgrown(Build(), what, version)
}
