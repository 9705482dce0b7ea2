package etcd

import (
	"errors"
	"slices"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestWhatIsWrongWithATransactionWhateverTheKeys(t *testing.T) {
	type ops = []*etcd.RequestOp
	put := func(key string) *etcd.RequestOp {
		return &etcd.RequestOp{Request: &etcd.RequestOp_RequestPut{RequestPut: &etcd.PutRequest{Key: []byte(key)}}}
	}
	del := func(key, end string) *etcd.RequestOp {
		return &etcd.RequestOp{Request: &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcd.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
	}
	nested := func(success, failure ops) *etcd.RequestOp {
		return &etcd.RequestOp{Request: &etcd.RequestOp_RequestTxn{RequestTxn: &etcd.TxnRequest{Success: success, Failure: failure}}}
	}
	deletes := func(n int) ops { return slices.Repeat(ops{del("/a/", "")}, n) }
	for name, c := range map[string]struct {
		ops  ops
		want error
	}{
		"as many as etcd takes":       {deletes(128), nil},
		"one more":                    {deletes(129), rpctypes.ErrGRPCTooManyOps},
		"one more, nested":            {ops{nested(deletes(128), nil)}, rpctypes.ErrGRPCTooManyOps},
		"too many in all":             {slices.Repeat(ops{nested(deletes(64), nil)}, 64), rpctypes.ErrGRPCTooManyOps},
		"no key":                      {ops{put("")}, rpctypes.ErrGRPCEmptyKey},
		"no operation":                {ops{{}}, rpctypes.ErrGRPCKeyNotFound},
		"a key put twice":             {ops{put("/a/1"), nested(nil, ops{put("/a/1")})}, rpctypes.ErrGRPCDuplicateKey},
		"a key put in each branch":    {ops{nested(ops{put("/a/1")}, ops{put("/a/1")})}, nil},
		"a key put and deleted":       {ops{put("/a/1"), del("/a/", "/a0")}, rpctypes.ErrGRPCDuplicateKey},
		"another's key, deep inside":  {ops{nested(nil, ops{nested(nil, ops{put("/b/")})})}, rpctypes.ErrGRPCPermissionDenied},
		"a range that runs past ours": {ops{del("/a/", "/a0\x00")}, rpctypes.ErrGRPCPermissionDenied},
	} {
		s := survey{access: access{confined: true, prefixes: []string{"/a/"}}}
		if err := s.check(&etcd.TxnRequest{Success: c.ops}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
