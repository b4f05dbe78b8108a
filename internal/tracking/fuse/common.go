package fuse

import "coastpic/internal/tracking/gaussian"

// setCommonError sets cov to that of the fused mean if all the estimates have one error z, each through its own covariance:
// eᵢ = Lᵢz, where Pᵢ = LᵢLᵢ′. For ellipses of one shape, no correlation is worse. Then averaging gains nothing, and the vaguer
// estimates draw the mean away from the truth: it errs by Rz, where R = (1 − a) C Σ wᵢYᵢLᵢ + a A Σ gᵢYᵢLᵢ for the share a of the way
// from the intersection C with the weights to the intersection A with the gains.
func (f *Fuser) setCommonError(cov, average *gaussian.Matrix, share float64) {
	var weighted, averaged [4]gaussian.Vector
	for i := range f.estimates {
		e, n, u, v := f.estimates[i].Info.Root()
		for k, column := range [...]gaussian.Vector{e, n, u, v} {
			weighted[k], averaged[k] = weighted[k].Plus(f.weights[i], column), averaged[k].Plus(f.gains[i], column)
		}
	}
	*cov = gaussian.Matrix{}
	for k := range weighted {
		column := gaussian.Vector{}.Plus(1-share, f.cov.Times(weighted[k])).Plus(share, average.Times(averaged[k]))
		cov.AddOuter(1, &column)
	}
}
