package gaussian

// Length2 returns the squared length of a way that is stored compactly, as east and north.
func Length2(v [2]float32) float64 {
	return Vector{E: float64(v[0]), N: float64(v[1])}.LengthM2()
}
