package api

import (
	"fmt"
	"strings"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestEtcdsJSONMayHaveAnUnknownFieldButNoUnknownValue(t *testing.T) {
	for _, c := range []struct {
		into          proto.Message
		text, refused string
	}{
		{&etcd.TxnRequest{}, `{"compare": [{"key": "YQ==", "target": "VALUE", "result": 0, "value": "YQ=="}], "other": {"target": "x"}}`, ""},
		{&etcd.TxnRequest{}, `{"compare": [{"key": "YQ==", "target": "Value", "value": "YQ=="}]}`, `"Value" for the field target`},
		{&etcd.TxnRequest{}, `{"failure": [{"requestTxn": {"compare": [{"result": "LESSER"}]}}], "other": 1}`, `"LESSER"`},
		{&etcd.RangeRequest{}, `{"sort_order": "descend"}`, `"descend"`},
		{&etcd.WatchRequest{}, `{"create_request": {"filters": ["NOPUT", "NO_DELETE"]}}`, `"NO_DELETE"`},
	} {
		if err := decodeKnownFields([]byte(c.text), c.into); (err == nil) != (c.refused == "") || !strings.Contains(fmt.Sprint(err), c.refused) {
			t.Errorf("%s: %v", c.text, err)
		}
	}
}
