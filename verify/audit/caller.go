package main

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "tenure/api/tenure/v1"
)

const (
	patience   = 4 * time.Second  // For one copy: twice the promise, so that a late answer is seen to be late.
	persisting = 30 * time.Second // For all the copies of a request: several times the longest outage.
)

// methods finds a call by the type of its request.
var methods = func() map[protoreflect.FullName]protoreflect.MethodDescriptor {
	found := map[protoreflect.FullName]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("tenure.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			all := file.Services().Get(i).Methods()
			for j := range all.Len() {
				found[all.Get(j).Input().FullName()] = all.Get(j)
			}
		}
		return true
	})
	return found
}()

// emptyReply is the success that has nothing to tell.
func emptyReply(request proto.Message) proto.Message {
	method := methods[proto.MessageName(request)]
	replyType, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	must(err)
	return replyType.New().Interface()
}

type way int

const (
	byGRPC way = iota
	byJSON
	bySession
)

// A caller makes calls under one certificate, and records each.
type caller struct {
	*cluster
	*links
	name  string
	way   way
	stamp []byte // What it claims on a session.
}

func newCaller(c *cluster, role, name string, way way) caller {
	return caller{cluster: c, links: newLinks(issue(c.authority(), role, name)), name: name, way: way}
}

func (c caller) by(way way) caller {
	c.way = way
	return c
}

// lastServed is the server that last gave anybody a final answer in this way. On a session, that need not lead.
func (c caller) lastServed() *atomic.Pointer[server] {
	if c.way == bySession {
		return &c.lastRelay
	}
	return &c.lastLeader
}

// send sends one copy of a request to one server.
func (c caller) send(to *server, request proto.Message) call {
	k := c.try(to, request)
	note(c.recorder, &c.calls, k)
	if k.final() && needsLeader(k) {
		c.lastServed().Store(to)
	}
	return k
}

// try is send without the record.
func (c caller) try(to *server, request proto.Message) call {
	if c.way == bySession {
		return c.exchange(to, request)[0]
	}
	method, reply := methods[proto.MessageName(request)], emptyReply(request)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()

	k := call{who: c.name, server: to.Name, request: request, span: span{start: now()}}
	if c.way == byJSON {
		k.err = k.post(ctx, c.web, to, method, reply)
	} else {
		k.err = k.invoke(ctx, c.conn(to), method, reply)
	}
	k.end = now()
	if k.err == nil && k.refusal == nil {
		k.reply = reply
	}
	return k
}

func (k *call) invoke(ctx context.Context, conn *grpc.ClientConn, method protoreflect.MethodDescriptor, reply proto.Message) error {
	err := conn.Invoke(ctx, "/"+string(method.Parent().FullName())+"/"+string(method.Name()), k.request, reply)
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*pb.Refusal); ok {
			k.refusal = refusal
			return nil
		}
	}
	return err
}

func (k *call) post(ctx context.Context, web *http.Transport, to *server, method protoreflect.MethodDescriptor, reply proto.Message) error {
	path := strings.TrimSuffix(string(method.Parent().Name()), "Service") + "/" + string(method.Name())
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(k.request)
	must(err)
	request, err := http.NewRequestWithContext(ctx, "POST", "https://"+to.HTTPAddress()+"/v1/"+strings.ToLower(path), bytes.NewReader(body))
	must(err)
	response, err := web.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	k.httpStatus, k.retryAfter = response.StatusCode, response.Header.Get("Retry-After")
	if response.StatusCode == http.StatusOK {
		return protojson.Unmarshal(body, reply)
	}
	refusal := &pb.Refusal{}
	if err = protojson.Unmarshal(body, refusal); err == nil {
		k.refusal = refusal
	}
	return err
}

// once sends one copy to the server that last gave anybody a final answer, or now and then to any other.
func (c caller) once(request proto.Message) call {
	to := c.lastServed().Load()
	if rand.IntN(20) == 0 {
		to = pick(c.running())
	}
	return c.send(to, request)
}

// persist sends copies until one has a final answer. It does not wait long for a silent server, so copies
// overlap and overtake each other.
func (c caller) persist(request proto.Message) (k call) {
	for deadline := now() + persisting; now() < deadline; time.Sleep(20 * time.Millisecond) {
		answer := make(chan call, 1)
		go func() { answer <- c.once(request) }()
		select {
		case k = <-answer:
			if k.final() {
				return k
			}
		case <-time.After(700 * time.Millisecond):
		}
		go c.by(byGRPC).send(pick(c.running()), &pb.StatusRequest{}) // Whichever server answers is tried next.
	}
	c.trouble("%s had no final answer in %v to %T{%v}", c.name, persisting, request, request)
	return k
}

// ask persists, and returns the reply, which is nil after a refusal.
func ask[Reply proto.Message](c caller, request proto.Message) Reply {
	reply, _ := c.persist(request).reply.(Reply)
	return reply
}
