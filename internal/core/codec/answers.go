package codec

import pb "tenure/api/tenure/v1"

// Answer parses a pb.Answer that a server has made.
func Answer(f Fields) *pb.Answer {
	var revision uint64
	var stamp []byte
	var a *pb.Answer
	for f.Next() {
		switch {
		case f.Tag == 2<<3|Varint:
			revision = f.Number
		case f.Tag == 40<<3|Sized:
			stamp = f.Bytes()
		case f.Tag == 9<<3|Sized && a == nil:
			a = Written(0)
			mergeAll(f.Inner(), a.GetWrite())
		case f.Tag == 4<<3|Sized && a == nil:
			a = (*Room)(nil).Kept()
			mergeAll(f.Inner(), a.GetHeartbeat())
		case f.Tag == 7<<3|Sized && a == nil:
			a = (*Room)(nil).Renewed()
			mergeAll(f.Inner(), a.GetRenew())
		case a == nil:
			a = new(pb.Answer)
			fallthrough
		default:
			f.Merge(a)
		}
	}
	if a == nil {
		a = new(pb.Answer)
	}
	a.Revision, a.Stamp = revision, stamp
	return a
}

func mergeAll(f Fields, into generated) { f.err = into.UnmarshalVT(f.message) }

// Plain makes an answer that has nothing to add.
func (r *Room) Plain() *pb.Answer { return emptied(r, func() *pb.Answer { return &r.plain }) }

// Kept makes an empty answer to a heartbeat.
func (r *Room) Kept() *pb.Answer {
	w := emptied(r, func() *whole[pb.Answer, pb.Answer_Heartbeat, pb.HeartbeatResponse] { return &r.kept })
	w.outer.Response, w.wrapper.Heartbeat = &w.wrapper, &w.inner
	return &w.outer
}

// Renewed makes an empty answer to a renewal by name.
func (r *Room) Renewed() *pb.Answer {
	w := emptied(r, func() *whole[pb.Answer, pb.Answer_Renew, pb.RenewResponse] { return &r.renewed })
	w.outer.Response, w.wrapper.Renew = &w.wrapper, &w.inner
	return &w.outer
}

// Written makes the answer to a write, as one object.
func Written(revision uint64) *pb.Answer {
	w := new(whole[pb.Answer, pb.Answer_Write, pb.WriteResponse])
	w.outer.Response, w.wrapper.Write, w.inner.Revision = &w.wrapper, &w.inner, revision
	return &w.outer
}
