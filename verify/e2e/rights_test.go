//go:build linux

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

// rights is the table of docs/operate/production.md, written out for each method. Anybody's calls are open to every
// role, and a node's only to the node that they name.
var rights = map[string]string{
	"anybody": `cluster/status cluster/history cluster/describe lease/get lease/check lease/list lease/find lease/failovers lease/watch meta/get meta/list node/list`,
	"node": `node/register node/deregister node/heartbeat node/stand node/bid lease/acquire lease/accept lease/renew lease/release lease/releasemany node/leave
		meta/put meta/delete node/follows lease/quorum node/sponsor node/retract`,
	"operator": `cluster/reshape cluster/setspares cluster/upgrade cluster/cancel cluster/transfer cluster/ban cluster/bans cluster/seen cluster/acceptrisk cluster/acceptloss cluster/openetcd cluster/reserve cluster/found lease/move lease/revoke lease/rebalance lease/pause lease/resume lease/retire node/forget node/drain
		lease/policy lease/acceptloss node/rebuilt cluster/oldnodesstopped`,
	"backup": `cluster/backup cluster/notebackup`,
}

// everyMethod leaves out sessions, whose calls are judged one by one; see TestLoadGivesNobodyMoreRights.
func everyMethod() map[string]protoreflect.MethodDescriptor {
	all := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("tenure.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				if method := service.Methods().Get(j); !method.IsStreamingClient() {
					all[strings.ToLower(fmt.Sprint(strings.TrimSuffix(string(service.Name()), "Service"), "/", method.Name()))] = method
				}
			}
		}
		return true
	})
	return all
}

// refusalOf calls a method in the name of node n, with no other field set, and with the given headers.
func refusalOf(t *testing.T, conn *grpc.ClientConn, method protoreflect.MethodDescriptor, headers ...string) pb.Reason {
	request := dynamicpb.NewMessage(method.Input())
	if node := method.Input().Fields().ByName("node"); node != nil {
		request.Set(node, protoreflect.ValueOfString("n"))
	}
	ctx := metadata.AppendToOutgoingContext(within(t, patience), headers...)
	stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fmt.Sprint("/", method.Parent().FullName(), "/", method.Name())))
	check(t, stream.SendMsg(request))
	check(t, stream.CloseSend())
	return pb.RefusalOf(stream.RecvMsg(dynamicpb.NewMessage(method.Output()))).GetReason()
}

func TestEveryMethodIsOpenToItsRolesAndNoOthers(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	leader, others := c.roles()
	for caller, has := range map[certs.Caller]string{
		{Role: certs.Reader, Name: "n"}:   "anybody",
		{Role: certs.Node, Name: "other"}: "anybody",
		{Role: certs.Node, Name: "n"}:     "anybody node",
		{Role: certs.Backup, Name: "n"}:   "anybody backup",
		{Role: certs.Operator, Name: "n"}: "anybody backup operator",
		{Role: certs.Server, Name: "n"}:   "anybody backup operator",
	} {
		config := c.presenting(c.issue(certs.Request{Role: caller.Role, Name: caller.Name}))
		var allowed []string
		for _, right := range strings.Fields(has) {
			allowed = append(allowed, strings.Fields(rights[right])...)
		}
		for _, m := range []*member{leader, others[0]} {
			conn, web := m.dial(config), curl{t, config}
			for name, method := range everyMethod() {
				forbidden := !slices.Contains(allowed, name)
				if reason := refusalOf(t, conn, method); (reason == pb.Reason_FORBIDDEN) != forbidden {
					t.Errorf("%v calls %s at %s, and the refusal is %v", caller, name, m.name, reason)
				}
				if forbidden && !method.IsStreamingServer() {
					body := ""
					if name == "lease/quorum" { // With no node it is an operator's.
						body = `{"node": "n"}`
					}
					web.post(m, name, body).refused(http.StatusForbidden, "FORBIDDEN")
				}
			}
			for _, path := range []string{"/", "/metrics", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/trace?seconds=0.01", "/debug/pprof/profile?seconds=1"} {
				forbidden := strings.HasPrefix(path, "/debug") && !strings.Contains(has, "operator")
				if r := must(web.try(m, http.MethodGet, path, "")); (r.status == http.StatusForbidden) != forbidden {
					t.Errorf("%v gets %s at %s, with the status %d", caller, path, m.name, r.status)
				}
			}
		}
	}
}

// A caller that names its cluster must not be served by another that has come to have the address.
func TestEveryMethodRefusesACallerOfAnotherCluster(t *testing.T) {
	c := newCluster(t).founded()
	leader, _ := c.roles()
	conn := leader.dial(nil)
	for name, method := range everyMethod() {
		if reason := refusalOf(t, conn, method, pb.ClusterHeader, "another"); reason != pb.Reason_WRONG_CLUSTER {
			t.Errorf("the refusal of %s is %v", name, reason)
		}
	}
	for header, want := range map[[2]string]int{
		{pb.ClusterHeader, "another"}:    pb.Reason_WRONG_CLUSTER.HTTPStatus(),
		{"Sec-Fetch-Site", "cross-site"}: http.StatusForbidden, // Nor is another site's form, though the browser has a certificate.
	} {
		request := must(http.NewRequest(http.MethodPost, "http://"+leader.httpAddress()+"/v1/cluster/describe", nil))
		request.Header.Set(header[0], header[1])
		response := must((&http.Transport{DisableKeepAlives: true}).RoundTrip(request))
		response.Body.Close()
		equal(t, response.StatusCode, want)
	}
}

func TestOnlyItsOwnerCanReadAKeyOrABackup(t *testing.T) {
	c := newCluster(t).founded()
	dir := t.TempDir()
	launch(t, nil, "certs", "--dir", dir).succeeds()
	c.tenure("backup", filepath.Join(dir, "backup")).succeeds()
	for _, pattern := range []string{"*/ca.key", "*/tls.key", "backup"} {
		paths := must(filepath.Glob(filepath.Join(dir, pattern)))
		equal(t, len(paths) > 0, true)
		for _, path := range paths {
			if mode := must(os.Stat(path)).Mode(); mode&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, mode)
			}
		}
	}
}
