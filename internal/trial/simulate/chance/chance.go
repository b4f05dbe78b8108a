// Package chance gives each thing in a simulation its own stream of random numbers, so that what it
// does depends neither on which others are simulated nor on their order.
package chance

import (
	"hash/fnv"
	"math/rand/v2"

	"coastpic/internal/trial/scenario"
	"coastpic/internal/trial/simulate/plane"
)

// Stream is one thing's random numbers.
type Stream struct{ *rand.Rand }

// New returns the stream of the thing with a given purpose and index.
func New(seed uint64, purpose string, index int) Stream {
	name := fnv.New64a()
	_, _ = name.Write([]byte(purpose)) // a hash never fails
	return Stream{rand.New(rand.NewPCG(Mix(seed, name.Sum64()), Mix(uint64(index), seed)))}
}

// Mix hashes two numbers into one, with the finaliser of SplitMix64.
func Mix(a, b uint64) uint64 {
	z := a*0x9e3779b97f4a7c15 + b*0xd1b54a32d192ed03 + 1
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Fraction turns a hash into a number in [0, 1).
func Fraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// Happens is true with a given probability.
func (s Stream) Happens(probability float64) bool { return s.Float64() < probability }

// Between draws evenly from an interval.
func (s Stream) Between(least, most float64) float64 { return s.In(scenario.Span{least, most}) }

// In draws evenly from a span.
func (s Stream) In(span scenario.Span) float64 { return span.At(s.Float64()) }

// Sign is 1 or −1.
func (s Stream) Sign() float64 { return float64(2*s.IntN(2) - 1) }

// Direction draws a unit vector.
func (s Stream) Direction() plane.Vector { return plane.Heading(s.Between(0, 360) * plane.Radian) }

// Scatter draws from the round normal distribution.
func (s Stream) Scatter(sigma float64) plane.Vector {
	return plane.Vector{X: sigma * s.NormFloat64(), Y: sigma * s.NormFloat64()}
}
