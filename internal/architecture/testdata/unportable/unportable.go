// Package unportable has one of each fault that the test of arithmetic must find.
package unportable

import "math"

func Fused(x, y, z float64) float64 { return x*y + z }

func Rounded(x, y, z float64) float64 { return float64(x*y) + math.Sqrt(z) }

func Varying(x float64) float64 { return math.Exp(x) }
