package server

import (
	"context"
	"runtime/debug"
	"strconv"

	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// Build describes this program.
func Build() *pb.Build {
	b := wire.Build()
	b.Release = "(unknown)"
	if info, ok := debug.ReadBuildInfo(); ok {
		b.Release = info.Main.Version
	}
	return b
}

// neededVersion reads what a unary call says that it needs.
func neededVersion(ctx context.Context) (uint32, *pb.Refusal) {
	said := metadata.ValueFromIncomingContext(ctx, pb.VersionHeader)
	if len(said) == 0 {
		return 0, nil
	}
	version, err := strconv.ParseUint(said[0], 10, 32)
	if err != nil {
		return 0, pb.Refuse(pb.Reason_INVALID, "the header %s is not a number", pb.VersionHeader)
	}
	return uint32(version), nil
}
