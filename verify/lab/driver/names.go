package driver

import (
	"math"
	"strconv"
	"strings"
)

// The names of the lab's numbers.
const shardPrefix, nodePrefix, keyPrefix, routerPrefix = "shard-", "node-", "key-", "router-"

func name(prefix string, n int32) string { return prefix + strconv.Itoa(int(n)) }

// shardName is such as "shard-4321". If the plan has districts, it has the shard's place in each, as in "shard-2/4321".
func shardName(districts []int32, shard int32) string {
	return string(strconv.AppendInt(appendDistrict(make([]byte, 0, 32), districts, shard, 1), int64(shard), 10))
}

// appendDistrict appends the prefix of the district of that size which has the shard. No other shard's name has it.
func appendDistrict(b []byte, districts []int32, shard, size int32) []byte {
	b = append(b, shardPrefix...)
	for _, each := range districts {
		if each >= size {
			b = append(strconv.AppendInt(b, int64(shard/each), 10), '/')
			shard %= each
		}
	}
	return b
}

// number undoes name and shardName. A name that has no number gets one that nothing has.
func number(prefix, name string) int32 {
	n, start := 0, len(name)
	for place := 1; start > 0 && name[start-1]-'0' <= 9 && place < math.MaxInt32; start, place = start-1, place*10 {
		n += place * int(name[start-1]-'0')
	}
	if before := name[:start]; start == len(name) || before != prefix && !strings.HasSuffix(before, "/") {
		return math.MaxInt32
	}
	return int32(min(n, math.MaxInt32))
}
