// Package gospa computes the generalized optimal sub-pattern assignment metric (Rahmathullah,
// García-Fernández and Svensson, arXiv:1601.05585) with p = 2 and α = 2:
//
//	d² = min over assignments of Σ |xᵢ − yⱼ|² + c²/2 × (truths left over + tracks left over).
//
// A dense cost matrix for 12,000 vessels would not fit in a second, so only pairs nearer than
// the cut-off c are considered. No other pair can be in a best assignment.
package gospa

import (
	"cmp"
	"slices"
	"sort"
)

// Point is a place in metres.
type Point = [3]float64

// Parts are the terms of the metric.
type Parts struct {
	SquaredErrorM2 float64 // of the assigned pairs
	Missed, False  int     // truths and tracks left over
}

// SquaredM2 is the square of the metric.
func (p Parts) SquaredM2(cutOffM float64) float64 {
	return p.SquaredErrorM2 + cutOffM*cutOffM/2*float64(p.Missed+p.False)
}

// Measure compares a set of tracks with the truth.
func Measure(truths, tracks []Point, cutOffM float64) Parts {
	choices := nearPairs(truths, tracks, cutOffM)
	for i := range choices {
		// A column of its own stands for being missed, which also leaves one more track over.
		choices[i] = append(choices[i], choice{column: len(tracks) + i, cost: cutOffM * cutOffM})
	}
	parts := Parts{Missed: len(truths), False: len(tracks)}
	for i, column := range assign(choices, len(tracks)+len(truths)) {
		if column < len(tracks) {
			parts.SquaredErrorM2 += squaredDistance(truths[i], tracks[column])
			parts.Missed--
			parts.False--
		}
	}
	return parts
}

// nearPairs lists the tracks within the cut-off of each truth, by a sweep along the longest axis.
func nearPairs(truths, tracks []Point, cutOffM float64) [][]choice {
	axis := longestAxis(tracks)
	order := make([]int, len(tracks))
	for j := range order {
		order[j] = j
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(tracks[a][axis], tracks[b][axis]) })
	choices := make([][]choice, len(truths))
	for i, truth := range truths {
		from := sort.Search(len(order), func(k int) bool { return tracks[order[k]][axis] > truth[axis]-cutOffM })
		for _, j := range order[from:] {
			if tracks[j][axis] >= truth[axis]+cutOffM {
				break
			}
			if cost := squaredDistance(truth, tracks[j]); cost < cutOffM*cutOffM {
				choices[i] = append(choices[i], choice{column: j, cost: cost})
			}
		}
	}
	return choices
}

func longestAxis(points []Point) int {
	var spread Point
	for _, point := range points {
		for axis := range point {
			offset := point[axis] - points[0][axis]
			spread[axis] += offset * offset
		}
	}
	return max(0, slices.Index(spread[:], slices.Max(spread[:])))
}

func squaredDistance(a, b Point) float64 {
	x, y, z := a[0]-b[0], a[1]-b[1], a[2]-b[2]
	return x*x + y*y + z*z
}
