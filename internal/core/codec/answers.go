package codec

import pb "tenure/api/tenure/v1"

// Answer parses a pb.Answer.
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
			for inner := f.Inner(); inner.Next(); {
				inner.Merge(a.GetWrite())
			}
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

// Written makes the answer to a write, as one object.
func Written(revision uint64) *pb.Answer {
	w := new(whole[pb.Answer, pb.Answer_Write, pb.WriteResponse])
	w.outer.Response, w.wrapper.Write, w.inner.Revision = &w.wrapper, &w.inner, revision
	return &w.outer
}
