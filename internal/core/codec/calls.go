package codec

import (
	"strings"

	pb "tenure/api/tenure/v1"
)

// A server handles tens of thousands of these messages a second, and in a failover millions of the names in them. Generated
// code makes an object of every message, wrapper and string. Here a call or an answer is one object, and a list is two.
//
// Their strings and bytes point into the encoded message. Whoever keeps one for long must copy it, or it keeps all of that.

// DecodeCall decodes what a caller has sent, as the protobuf library would if told to drop unknown fields. The bytes become the call's.
func DecodeCall(encoded []byte) (*pb.Call, error) {
	f := Fields{message: encoded, walk: &walk{foreign: true}}
	return Call(f), f.err
}

// Call parses a pb.Call.
func Call(f Fields) *pb.Call { return (*Room)(nil).Call(f) }

// A Room holds one renewal and its answer at a time, so that neither is an object at all. A nil Room makes new ones.
type Room struct {
	heartbeat whole[pb.Call, pb.Call_Heartbeat, beat]
	renew     whole[pb.Call, pb.Call_Renew, renewal]
	kept      whole[pb.Answer, pb.Answer_Heartbeat, pb.HeartbeatResponse]
	renewed   whole[pb.Answer, pb.Answer_Renew, pb.RenewResponse]
	by        pb.Certificate
}

// emptied returns a place in the room, or a new one.
func emptied[T any](r *Room, place func() *T) *T {
	if r == nil {
		return new(T)
	}
	var zero T
	*place() = zero
	return place()
}

// Call parses a pb.Call. A renewal lasts only until the next is parsed.
func (r *Room) Call(f Fields) *pb.Call {
	// Which object to make depends on the request, which generated code puts last.
	var id uint64
	var stamp []byte
	var by *pb.Certificate
	var takesRosters bool
	var c *pb.Call
	for f.Next() {
		switch {
		case f.Tag == 1<<3|Varint:
			id = f.Number
		case f.Tag == 39<<3|Varint:
			takesRosters = f.Number != 0
		case f.Tag == 40<<3|Sized:
			stamp = f.Bytes()
		case f.Tag == 52<<3|Sized:
			if by == nil {
				by = emptied(r, func() *pb.Certificate { return &r.by })
			}
			r.certificate(f.Inner(), by)
		case c == nil:
			c = r.request(&f)
		default:
			f.Merge(c)
		}
	}
	if c == nil {
		c = new(pb.Call)
	}
	c.Id, c.Stamp, c.Certificate, c.TakesRosters = id, stamp, by, takesRosters
	return c
}

// certificate copies the texts of one that outlasts a Room, since the state keeps some.
func (r *Room) certificate(f Fields, c *pb.Certificate) {
	text := func() string {
		if r == nil {
			return strings.Clone(f.Text())
		}
		return f.Text()
	}
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			c.Role = text()
		case 2<<3 | Sized:
			c.Name = text()
		case 3<<3 | Varint:
			c.NotBeforeUnix = int64(f.Number)
		case 4<<3 | Sized:
			c.Prefixes = append(c.Prefixes, text())
		default:
			f.Merge(c)
		}
	}
}

// A whole is a message with the wrapper of its oneof and the message in that.
type whole[Outer, Wrapper, Inner any] struct {
	outer   Outer
	wrapper Wrapper
	inner   Inner
}

// request makes a call of the present field.
func (r *Room) request(f *Fields) *pb.Call {
	switch f.Tag {
	case 3<<3 | Sized:
		w := emptied(r, func() *whole[pb.Call, pb.Call_Heartbeat, beat] { return &r.heartbeat })
		w.outer.Request, w.wrapper.Heartbeat = &w.wrapper, heartbeat(f.Inner(), &w.inner)
		return &w.outer
	case 5<<3 | Sized:
		return &pb.Call{Request: &pb.Call_Stand{Stand: stand(f.Inner())}}
	case 6<<3 | Sized:
		return &pb.Call{Request: &pb.Call_Bid{Bid: bid(f.Inner())}}
	case 8<<3 | Sized:
		w := emptied(r, func() *whole[pb.Call, pb.Call_Renew, renewal] { return &r.renew })
		w.outer.Request, w.wrapper.Renew = &w.wrapper, renew(f.Inner(), &w.inner)
		return &w.outer
	case 12<<3 | Sized:
		w := new(whole[pb.Call, pb.Call_Put, pb.PutRequest])
		w.outer.Request, w.wrapper.Put = &w.wrapper, put(f.Inner(), &w.inner)
		return &w.outer
	case 25<<3 | Sized:
		return &pb.Call{Request: &pb.Call_Accept{Accept: accept(f.Inner())}}
	}
	c := new(pb.Call)
	f.Merge(c)
	return c
}

// A beat has room for the one token of a renewal by name.
type beat struct {
	request pb.HeartbeatRequest
	token   [1]uint64
}

func heartbeat(f Fields, into *beat) *pb.HeartbeatRequest {
	r := &into.request
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			r.Node = f.Text()
		case 2<<3 | Varint:
			r.Incarnation = f.Number
		case 3<<3 | Sized:
			if token, size := varint(f.Bytes()); size == len(f.Bytes()) && r.Tokens == nil {
				r.Tokens = append(into.token[:0], token)
			} else {
				f.Merge(r)
			}
		case 4<<3 | Varint:
			r.KeepAll = f.Number != 0
		case 6<<3 | Varint:
			r.UsedPercent = uint32(f.Number)
		case 9<<3 | Varint:
			r.InPart = f.Number != 0
		default:
			f.Merge(r)
		}
	}
	return r
}

// A renewal has room for the one lease that most name.
type renewal struct {
	request pb.RenewRequest
	leases  [1]*pb.RenewRequest_Held
	lease   pb.RenewRequest_Held
}

func renew(f Fields, into *renewal) *pb.RenewRequest {
	r := &into.request
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			r.Node = f.Text()
		case 2<<3 | Varint:
			r.Incarnation = f.Number
		case 3<<3 | Sized:
			if r.Leases == nil && f.Run() == 1 {
				into.leases[0] = &into.lease
				r.Leases = into.leases[:0]
			}
			held(f.Inner(), Element(&f, &r.Leases))
		default:
			f.Merge(r)
		}
	}
	return r
}

func held(f Fields, l *pb.RenewRequest_Held) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			l.Shard = f.Text()
		case 2<<3 | Varint:
			l.Token = f.Number
		default:
			f.Merge(l)
		}
	}
}

func put(f Fields, r *pb.PutRequest) *pb.PutRequest {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			r.Shard = f.Text()
		case 2<<3 | Varint:
			r.Token = f.Number
		case 3<<3 | Sized:
			r.Node = f.Text()
		case 4<<3 | Varint:
			r.Incarnation = f.Number
		case 5<<3 | Sized:
			r.Key = f.Text()
		case 6<<3 | Sized:
			r.Value = f.Bytes()
		case 8<<3 | Varint:
			r.RequestId = f.Number
		case 9<<3 | Varint:
			r.SettledBelow = f.Number
		default:
			f.Merge(r)
		}
	}
	return r
}

func stand(f Fields) *pb.StandRequest {
	r := new(pb.StandRequest)
	for f.Next() {
		switch f.Tag {
		case 3<<3 | Sized:
			Candidacy(f.Inner(), Element(&f, &r.Candidacies))
		case 4<<3 | Sized:
			f.texts(&r.Withdrawn)
		default:
			f.Merge(r)
		}
	}
	return r
}

// Candidacy parses into an empty one.
func Candidacy(f Fields, c *pb.Candidacy) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			c.Shard = f.Text()
		case 2<<3 | Varint:
			c.Priority = int32(f.Number)
		default:
			f.Merge(c)
		}
	}
}

func bid(f Fields) *pb.BidRequest {
	r := new(pb.BidRequest)
	for f.Next() {
		if f.Tag == 3<<3|Sized {
			position(f.Inner(), Element(&f, &r.Bids))
		} else {
			f.Merge(r)
		}
	}
	return r
}

func position(f Fields, b *pb.BidRequest_Bid) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			b.Shard = f.Text()
		case 2<<3 | Varint:
			b.Position = f.Number
		case 3<<3 | Varint:
			b.Decline = f.Number != 0
		case 4<<3 | Varint:
			b.CanvassedAt = f.Number
		case 7<<3 | Varint:
			b.Epoch = new(f.Number)
		case 8<<3 | Varint:
			b.Ordered = f.Number != 0
		default:
			f.Merge(b)
		}
	}
}

func accept(f Fields) *pb.AcceptRequest {
	r := new(pb.AcceptRequest)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			r.Node = f.Text()
		case 2<<3 | Varint:
			r.Incarnation = f.Number
		case 3<<3 | Sized:
			f.texts(&r.Shards)
		case 5<<3 | Varint:
			r.RequestId = f.Number
		default:
			f.Merge(r)
		}
	}
	return r
}

// Notice parses a pb.Notice.
func Notice(f Fields) *pb.Notice {
	n := new(pb.Notice)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | Sized:
			f.texts(&n.Canvass)
		case 2<<3 | Sized:
			f.texts(&n.Invite)
		case 5<<3 | Varint:
			n.Vacant = uint32(f.Number)
		default:
			f.Merge(n)
		}
	}
	return n
}

// Quorum parses into one that has no members.
func Quorum(f Fields, q *pb.Quorum) {
	for f.Next() {
		if f.Tag == 1<<3|Sized {
			q.Members = append(q.Members, f.Text())
		} else if f.Tag == 2<<3|Varint {
			q.Copies = uint32(f.Number)
		} else {
			f.Merge(q)
		}
	}
}
