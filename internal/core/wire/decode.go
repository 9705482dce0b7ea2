package wire

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
)

// DecodeEnvelope and DecodeBatch keep the bytes that they are given, which must never change. See codec.Call.

func DecodeEnvelope(encoded []byte) (*Envelope, error) {
	e, f := new(Envelope), codec.FieldsOf(encoded)
	for f.Next() {
		switch f.Tag {
		case 1<<3 | codec.Sized:
			e.ClusterId = f.Text()
		case 2<<3 | codec.Fixed64:
			e.From = f.Number
		case 3<<3 | codec.Fixed64:
			e.To = f.Number
		case 4<<3 | codec.Varint:
			e.Config = f.Number
		case 5<<3 | codec.Fixed64:
			e.Boot = f.Number
		case 20<<3 | codec.Varint:
			e.Lane = uint32(f.Number)
		case 21<<3 | codec.Varint:
			e.Clock = int64(f.Number)
		case 150<<3 | codec.Varint:
			e.Applied = f.Number
		case 6<<3 | codec.Sized:
			codec.Element(&f, &e.Raft).parse(f.Inner())
		case 8<<3 | codec.Sized:
			codec.Element(&f, &e.Calls).parse(f.Inner())
		case 9<<3 | codec.Sized:
			codec.Element(&f, &e.Replies).parse(f.Inner())
		default:
			f.Merge(e)
		}
	}
	return e, f.Err()
}

func (r *Raft) parse(f codec.Fields) {
	for f.Next() {
		if f.Tag == 7<<3|codec.Sized {
			codec.Element(&f, &r.Entries).parse(f.Inner())
		} else {
			f.Merge(r)
		}
	}
}

func (e *RaftEntry) parse(f codec.Fields) {
	for f.Next() {
		if f.Tag == 4<<3|codec.Sized {
			e.Data = f.Bytes()
		} else {
			f.Merge(e)
		}
	}
}

func (c *RelayedCall) parse(f codec.Fields) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | codec.Varint:
			c.Ticket = f.Number
		case 2<<3 | codec.Varint:
			c.Session = f.Number
		case 3<<3 | codec.Sized:
			c.Call = codec.Call(f.Inner())
		case 4<<3 | codec.Varint:
			c.Term = f.Number
		case 5<<3 | codec.Varint:
			c.Arrived = int64(f.Number)
		default:
			f.Merge(c)
		}
	}
}

func (r *RelayedReply) parse(f codec.Fields) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | codec.Fixed64:
			r.Boot = f.Number
		case 2<<3 | codec.Varint:
			r.Ticket = f.Number
		case 3<<3 | codec.Sized:
			r.Answer = codec.Answer(f.Inner())
		case 5<<3 | codec.Sized:
			r.Notice = codec.Notice(f.Inner())
		default:
			f.Merge(r)
		}
	}
}

func DecodeBatch(encoded []byte) (*Batch, error) {
	b, f := new(Batch), codec.FieldsOf(encoded)
	var calls []Command_Call
	for f.Next() {
		if f.Tag != 1<<3|codec.Sized {
			f.Merge(b)
			continue
		}
		cmd := codec.Element(&f, &b.Commands)
		for inner := f.Inner(); inner.Next(); {
			switch inner.Tag {
			case 1<<3 | codec.Sized:
				if len(calls) == 0 {
					calls = make([]Command_Call, 1+cap(b.Commands)-len(b.Commands))
				}
				calls[0].Call = codec.Call(inner.Inner())
				cmd.Kind, calls = &calls[0], calls[1:]
			case 43<<3 | codec.Sized:
				codec.Element(&inner, &cmd.Choices).parse(inner.Inner())
			case 42<<3 | codec.Sized:
				cmd.Kind = &Command_Reported{parseReported(inner.Inner())}
			default:
				inner.Merge(cmd)
			}
		}
	}
	return b, f.Err()
}

func (c *Choice) parse(f codec.Fields) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | codec.Sized:
			c.Shard = f.Text()
		case 2<<3 | codec.Varint:
			c.Kind = PositionKind(f.Number)
		default:
			f.Merge(c)
		}
	}
}

// A reportRoom has what the report of a new quorum points to.
type reportRoom struct {
	ifNoneSince uint64
	quorum      pb.Quorum
	members     [3]string
}

func parseReported(f codec.Fields) *Reported {
	m := new(Reported)
	for f.Next() {
		if f.Tag == 2<<3|codec.Sized {
			codec.Element(&f, &m.Shards).parse(f.Inner())
		} else {
			f.Merge(m)
		}
	}
	return m
}

func (s *Reported_Shard) parse(f codec.Fields) {
	var room *reportRoom
	for f.Next() {
		switch {
		case f.Tag == 1<<3|codec.Sized:
			s.Name = f.Text()
		case f.Tag == 2<<3|codec.Varint:
			s.Token = f.Number
		case f.Tag == 3<<3|codec.Varint:
			s.Occasion = Reported_Shard_Occasion(f.Number)
		case f.Tag == 4<<3|codec.Varint:
			s.Kind = PositionKind(f.Number)
		case f.Tag == 5<<3|codec.Varint:
			s.Epoch = f.Number
		case f.Tag == 6<<3|codec.Varint:
			s.Offset = f.Number
		case f.Tag == 7<<3|codec.Varint:
			s.ReadAt = f.Number
		case f.Tag == 9<<3|codec.Varint:
			room = &reportRoom{ifNoneSince: f.Number}
			s.IfNoneSince = &room.ifNoneSince
		case f.Tag == 10<<3|codec.Sized && room != nil && s.Quorum == nil:
			s.Quorum, room.quorum.Members = &room.quorum, room.members[:0]
			codec.Quorum(f.Inner(), s.Quorum)
		default:
			f.Merge(s)
		}
	}
}
