package node

import (
	"fmt"
	"math"
	"slices"
	"time"

	"coastpic/internal/cluster/replica"
)

// Beside a witness, a sector goes on with half of its full replicas. That has less slack, and status says so.

// warnings are for a sector that has only half of its full replicas, or whose halves differ.
func (s SectorStatus) warnings(bytesPerS int64, nodes []NodeStatus) (warnings []string) {
	running := slices.DeleteFunc(slices.Clone(s.Heard), func(r replica.Status) bool { return !slices.Contains(s.Replicas, r.Node) })
	if s.Leader != "" && len(s.Witnesses) > 0 && 2*len(running) == len(s.Replicas) {
		bytesPerHour := float64(bytesPerS) * time.Hour.Seconds()
		warnings = append(warnings, fmt.Sprintf(
			"only half of the replicas of %s write its history, so its log is not trimmed, and grows by %.2f GB an hour, "+
				"on the witness too%s: start what is down, or replace it with `coastpic add` and `coastpic drain`",
			s.ID, bytesPerHour/1e9, s.firstToFill(bytesPerHour, nodes)))
	}
	if s.Agreement.Tied {
		warnings = append(warnings, fmt.Sprintf("the replicas of %s compute different pictures, and no majority can say which are right: "+
			"restart them in turn, and if that does not help, move the sector off the machine that you suspect", s.ID))
	}
	return warnings
}

// firstToFill is a clause that says when an untrimmed log stops the sector, or "" if that is not known.
func (s SectorStatus) firstToFill(bytesPerHour float64, nodes []NodeStatus) (clause string) {
	leastHours := math.Inf(1)
	for _, n := range nodes {
		hours := float64(n.History.FreeBytes) / (bytesPerHour + float64(n.History.BytesPerDay)/24)
		if slices.Contains(slices.Concat(s.Replicas, s.Witnesses), n.Name) && n.History.TotalBytes > 0 && hours < leastHours {
			leastHours, clause = hours, fmt.Sprintf(". In about %.1f hours the disk of %s is full, and the sector stops", hours, n.Name)
		}
	}
	return clause
}
