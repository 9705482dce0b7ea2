package election

import "tenure/internal/core/mono"

// A link that loses much keeps dropping out of touch, and a leader behind it limps for a second or more before all have accused it.
// Its successor should not be behind the same link.

// A server flaps if it has dropped out of touch twice within this many stalls. Once is no more than a restart.
const flapsWithin = 4

// lapses has the times at which each server has lately dropped out of touch with us.
type lapses map[uint64]lapse

type lapse struct {
	inTouch          bool
	last, previous   mono.Instant // Until when each counts against it.
	boot, formerBoot uint64
}

func (ls *lapses) note(v View) {
	if *ls == nil {
		*ls = lapses{}
	}
	for _, h := range v.Servers {
		l := (*ls)[h.ID]
		// A restarted server's last message may come late, and put it in touch for a moment. That is still one restart.
		metAgain := h.Boot != l.boot && h.Boot == l.formerBoot
		if h.Boot != l.boot {
			l.formerBoot, l.boot = l.boot, h.Boot
		}
		if l.inTouch && !h.InTouch && !metAgain {
			l.previous = l.last
			l.last = v.Now.Add(flapsWithin * v.Stall)
		}
		l.inTouch = h.InTouch
		(*ls)[h.ID] = l
	}
}

// singleOut reports whether a server flaps, while a majority that can vote does not. Otherwise the bad link may be ours, and each would prefer itself.
func (ls lapses) singleOut(v View, id uint64) bool {
	flaps := func(id uint64) bool { return v.Now < ls[id].previous }
	return flaps(id) && v.majority(func(h Health) bool { return !flaps(h.ID) && !h.Refuses })
}
