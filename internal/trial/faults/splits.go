package faults

import (
	"math/rand/v2"
	"time"

	"coastpic/internal/cluster/admin"
	"coastpic/internal/cluster/launch"
)

func newAdmin(dir string) (*admin.Client, error) {
	manifest, err := launch.ReadManifest(dir)
	if err != nil {
		return nil, err
	}
	var urls []string
	for _, n := range manifest.Nodes {
		urls = append(urls, n.URL)
	}
	return admin.NewClient(urls, manifest.AdminToken, "")
}

// askForSplit returns at some point in the split's first steps, for a fault to land there. Most asks are
// refused, as a split is under way or the region is too small. It has draws of its own, so a seed gives the same faults without it.
func (d *director) askForSplit() {
	pause := time.Duration(d.splitChance.IntN(1500)) * time.Millisecond
	order := rand.New(rand.NewPCG(d.splitChance.Uint64(), 0)) // as the number of regions is not the seed's to fix
	regions := d.regions()
	for _, i := range order.Perm(len(regions)) {
		go func() { _, _ = d.admin.Split(d.ctx, regions[i].ID) }() // they race, and the first plan must stand
	}
	d.sleep(pause)
}
