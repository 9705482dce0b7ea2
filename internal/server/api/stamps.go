package api

import (
	"context"
	"encoding/hex"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
)

// takeStamp gives a unary call the stamp in its header.
func takeStamp(ctx context.Context, call *pb.Call) *pb.Refusal {
	for _, text := range metadata.ValueFromIncomingContext(ctx, pb.StampHeader) {
		stamp, err := hex.DecodeString(text)
		if err != nil {
			return pb.Refuse(pb.Reason_INVALID, "the header %s is not hexadecimal; send it just as an answer gave it", pb.StampHeader)
		}
		call.Stamp = pb.LaterStamp(call.Stamp, stamp)
	}
	return nil
}

// answerHeader is the key under which the context of a call in JSON has the header of its answer.
type answerHeader struct{}

// giveStamp puts a stamp in the header of a unary call's answer.
func giveStamp(ctx context.Context, stamp []byte) {
	if len(stamp) == 0 {
		return
	}
	if header, isJSON := ctx.Value(answerHeader{}).(http.Header); isJSON {
		header.Set(pb.StampHeader, hex.EncodeToString(stamp))
		return
	}
	_ = grpc.SetHeader(ctx, metadata.Pairs(pb.StampHeader, hex.EncodeToString(stamp))) // It fails only if the caller has gone.
}
