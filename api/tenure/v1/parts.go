package tenurev1

// QuorumParts cuts a list of shards into as many requests as it takes. Long lists of members fill a message before MaxShards do.
func QuorumParts(shards []*QuorumRequest_Shard) (parts [][]*QuorumRequest_Shard) {
	first, size := 0, 0
	for i, shard := range shards {
		size += shard.SizeVT()
		if i+1 == len(shards) || i+1-first == MaxShards || size >= MaxMessageBytes/2 {
			parts = append(parts, shards[first:i+1])
			first, size = i+1, 0
		}
	}
	return parts
}
