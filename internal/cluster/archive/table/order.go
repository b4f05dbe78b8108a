package table

// position names one report among a group's entries.
type position struct{ entry, place int32 }

// byLabel orders the reports so that those of one site's label, which are much alike, lie together.
// It is a counting sort: sites, and each site's labels, come in the order that they were first seen.
func byLabel(entries []Entry, rows int) []position {
	var sites []string
	bySite := map[string][]int32{}
	for i := range entries {
		if len(entries[i].Reports()) == 0 {
			continue
		}
		site := entries[i].Record.Scan.Site
		if bySite[site] == nil {
			sites = append(sites, site)
		}
		bySite[site] = append(bySite[site], int32(i))
	}
	order := make([]position, 0, rows)
	for _, site := range sites {
		order = appendSite(order, entries, bySite[site])
	}
	return order
}

func appendSite(order []position, entries []Entry, scans []int32) []position {
	labels := map[string]int{}
	var next, labelOf []int // next counts each label's reports, and then is where its next one goes
	for _, scan := range scans {
		reports := entries[scan].Reports()
		for i := range reports {
			label, seen := labels[reports[i].Label]
			if !seen {
				label = len(next)
				labels[reports[i].Label], next = label, append(next, 0)
			}
			next[label]++
			labelOf = append(labelOf, label)
		}
	}
	end := len(order)
	for label, count := range next {
		next[label], end = end, end+count
	}
	order = order[:end]
	for _, scan := range scans {
		for place := range entries[scan].Reports() {
			order[next[labelOf[0]]] = position{scan, int32(place)}
			next[labelOf[0]]++
			labelOf = labelOf[1:]
		}
	}
	return order
}
