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
	n, err := strconv.ParseInt(strings.TrimPrefix(name[strings.LastIndexByte(name, '/')+1:], prefix), 10, 32)
	if err != nil {
		return math.MaxInt32
	}
	return int32(n)
}
