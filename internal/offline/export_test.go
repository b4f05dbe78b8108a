package offline

import (
	"coastpic/internal/coast"
	"coastpic/internal/region"
)

// Split logs what a cluster would for a split, and returns the new layout.
func (r *Run) Split(split coast.Split) (*coast.Layout, error) {
	plan := r.layout.Splits.Plan(split)
	r.regions = append(r.regions, region.New(coast.NewLayout(r.layout.Coast), len(r.regions)))
	tellAll := func(splits coast.Splits) {
		for i := range r.regions {
			r.apply(region.Part{Region: i, Record: region.Record{Splits: &splits}})
		}
	}
	tellAll(plan)
	r.apply(region.Part{Region: split.Parent, Record: region.Record{Splits: &plan, Start: true}})
	timed := r.regions[split.Parent].Splits()
	tellAll(timed)
	layout, err := r.layout.With(timed)
	r.layout = layout
	return layout, err
}
