//go:build !race

package bubble

// RaceDetector says whether this program was built with it.
const RaceDetector = false
