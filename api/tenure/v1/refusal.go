// Package tenurev1 is Tenure's contract with its callers: the code generated from the .proto files
// beside it, and the few rules that both ends need.
package tenurev1

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
)

// ClusterHeader names the cluster that a unary call is meant for. It is optional.
const ClusterHeader = "tenure-cluster"

// AnsweredByHeader has the id of the cluster that gives an answer in JSON. A successful renewal may be an empty object, which any web
// service at a server's former address could send. The name is not ClusterHeader, since such a service might echo that.
const AnsweredByHeader = "tenure-answered-by"

// AnyServerHeader, with any value, lets a follower look up a unary read itself, and relay a node's call. Without it a follower names the leader.
const AnyServerHeader = "tenure-any-server"

// StampHeader carries Call.stamp and Answer.stamp, in hexadecimal, for a unary call.
const StampHeader = "tenure-stamp"

// LaterStamp returns the one of two stamps that a caller should keep. Either may be empty.
func LaterStamp(a, b []byte) []byte {
	if bytes.Compare(a, b) >= 0 {
		return a
	}
	return b
}

// SessionPreface opens a session without gRPC; see SessionService.
const SessionPreface = "TENURE1\n"

// Refuse makes a refusal.
func Refuse(reason Reason, format string, args ...any) *Refusal {
	return &Refusal{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

// After adds a retry hint to r, and returns it.
func (r *Refusal) After(wait time.Duration) *Refusal {
	r.RetryAfter = durationpb.New(wait)
	return r
}

func (r *Refusal) Error() string { return r.Reason.String() + ": " + r.Message }

// Is makes errors.Is match any two refusals with the same reason.
func (r *Refusal) Is(target error) bool {
	other, ok := target.(*Refusal)
	return ok && other.Reason == r.Reason
}

// Answer wraps r as the answer to a call.
func (r *Refusal) Answer() *Answer { return &Answer{Response: &Answer_Refusal{Refusal: r}} }

// GRPCStatus lets a handler return r as its error.
func (r *Refusal) GRPCStatus() *status.Status {
	plain := status.New(r.Reason.code(), r.Error())
	if detailed, err := plain.WithDetails(r); err == nil {
		return detailed
	}
	return plain
}

// RefusalOf returns the refusal that err is or carries, or nil if there is none.
func RefusalOf(err error) *Refusal {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r
	}
	for _, detail := range status.Convert(err).Details() {
		if r, ok := detail.(*Refusal); ok {
			return r
		}
	}
	return nil
}

// Transient reports whether the refusal is about the server and not the request, so that the same
// request should be sent again.
func (r Reason) Transient() bool {
	return r == Reason_NOT_LEADER || r == Reason_NO_QUORUM || r == Reason_OVERLOADED || r == Reason_OUTCOME_UNKNOWN
}

func (r Reason) code() codes.Code {
	switch r {
	case Reason_NOT_LEADER, Reason_NO_QUORUM:
		return codes.Unavailable
	case Reason_OVERLOADED, Reason_QUOTA_EXCEEDED:
		return codes.ResourceExhausted
	case Reason_OUTCOME_UNKNOWN:
		return codes.DeadlineExceeded
	case Reason_INVALID:
		return codes.InvalidArgument
	case Reason_NOT_FOUND:
		return codes.NotFound
	case Reason_UNAUTHENTICATED:
		return codes.Unauthenticated
	case Reason_FORBIDDEN:
		return codes.PermissionDenied
	}
	return codes.FailedPrecondition
}

// HTTPStatus is the status of a refusal that is not a redirect.
func (r Reason) HTTPStatus() int {
	if r == Reason_QUOTA_EXCEEDED {
		return http.StatusInsufficientStorage
	}
	switch r.code() {
	case codes.Unavailable:
		return http.StatusServiceUnavailable
	case codes.ResourceExhausted:
		return http.StatusTooManyRequests
	case codes.DeadlineExceeded:
		return http.StatusGatewayTimeout
	case codes.InvalidArgument:
		return http.StatusBadRequest
	case codes.NotFound:
		return http.StatusNotFound
	case codes.Unauthenticated:
		return http.StatusUnauthorized
	case codes.PermissionDenied:
		return http.StatusForbidden
	}
	return http.StatusConflict
}

// AfterAnEffect is the refusal of a call that has had some effect, or may have. Any reason but OUTCOME_UNKNOWN would say that it had none.
func (r *Refusal) AfterAnEffect() *Refusal {
	if r.Reason == Reason_OUTCOME_UNKNOWN {
		return r
	}
	return &Refusal{Reason: Reason_OUTCOME_UNKNOWN, Cause: r.Reason, Message: r.Message, Leader: r.Leader, RetryAfter: r.RetryAfter}
}
