package failovers

const blockSize = 1024

// A ring keeps its last so many items. Its blocks are made as they are needed, so a small cluster pays for little of it.
type ring[T any] struct {
	size   int // A power of two, and a multiple of blockSize.
	count  int // Of all that were pushed.
	blocks [][]T
}

// at returns the place of the item with that number, which later ones share.
func (r *ring[T]) at(number int) *T {
	for number&(r.size-1)/blockSize >= len(r.blocks) {
		r.blocks = append(r.blocks, make([]T, blockSize))
	}
	return r.made(number)
}

// made is at, for an item that has been there before.
func (r *ring[T]) made(number int) *T {
	i := uint(number & (r.size - 1))
	return &r.blocks[i/blockSize][i%blockSize]
}

// oldest is the number of the first item that is still there.
func (r *ring[T]) oldest() int { return max(0, r.count-r.size) }

func (r *ring[T]) push(item T) {
	*r.at(r.count) = item
	r.count++
}

// search yields the number of each pushed item that is equal to one, the newest first.
func search(r *ring[uint32], item uint32, yield func(number int) bool) {
	for end, oldest := r.count, r.oldest(); end > oldest; {
		first := (end - 1) / blockSize * blockSize
		from := max(first, oldest)
		items := r.blocks[first&(r.size-1)/blockSize][from-first : end-first]
		for i := len(items) - 1; i >= 0; i-- {
			if items[i] == item && !yield(from+i) {
				return
			}
		}
		end = from
	}
}
