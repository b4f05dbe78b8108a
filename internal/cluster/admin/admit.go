package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"coastpic/internal/cluster/log"
)

const (
	outlookWithin = 30 * time.Second
	// Nodes that have only just started have found each other by this time.
	meetWithin  = 10 * time.Second
	admitWithin = time.Minute
)

// Admit says what the logs in a node's folder would lose by going on without their absent replicas. If that is accepted, it
// lets them, and waits until they have. It fails if any has not, and leaves no word behind for a later fault.
func Admit(ctx context.Context, dir string, acceptLoss bool, out io.Writer) error {
	before, err := awaitOutlook(ctx, dir, meetWithin, func(all []log.Outlook) bool { return !slices.ContainsFunc(all, isBlocked) })
	if err != nil {
		return err
	}
	describeLosses(out, before)
	switch possible := slices.ContainsFunc(before, canBeAdmitted); {
	case !possible && slices.ContainsFunc(before, isBlocked):
		return fmt.Errorf("nothing was given up:\n%w", stopped(before))
	case !possible && !acceptLoss:
		fmt.Fprintln(out, "Every log has a leader, so there is nothing to give up.")
		return nil
	case !acceptLoss && !slices.ContainsFunc(before, mayLose):
		return errors.New("nothing was changed: to go on without the other centre, add --take-over, and do not run that there too")
	case !acceptLoss:
		return errors.New("nothing was given up: to go on at that risk, add --accept-loss")
	}
	return goOn(ctx, dir, before, out)
}

// TakeOver has the centre of the node in a folder go on without the other of two. It refuses if a saved record could be lost.
func TakeOver(ctx context.Context, dir string, out io.Writer) error {
	isUndecided := func(o log.Outlook) bool { return o.Led || isBlocked(o) || mayLose(o) } // the loss may not have been noticed yet
	before, err := awaitOutlook(ctx, dir, meetWithin, func(all []log.Outlook) bool { return !slices.ContainsFunc(all, isUndecided) })
	if err != nil {
		return err
	}
	describeLosses(out, before)
	switch {
	case slices.ContainsFunc(before, isBlocked):
		return fmt.Errorf("nothing was taken over:\n%w", stopped(slices.DeleteFunc(before, canBeAdmitted)))
	case slices.ContainsFunc(before, mayLose):
		return errors.New("nothing was taken over: the running nodes are not one of two centres with all its disks and history. To go on at that risk, use --accept-loss")
	case !slices.ContainsFunc(before, canBeAdmitted):
		fmt.Fprintln(out, "Every log has a leader, so there is nothing to take over.")
		return nil
	}
	return goOn(ctx, dir, before, out)
}

func describeLosses(out io.Writer, all []log.Outlook) {
	for _, o := range all {
		if !o.Led {
			fmt.Fprintln(out, describeLoss(o))
		}
	}
}

func goOn(ctx context.Context, dir string, before []log.Outlook, out io.Writer) error {
	if err := log.Admit(dir); err != nil {
		return err
	}
	defer log.Withdraw(dir)
	began := time.Now()
	isUnderWay := func(o log.Outlook) bool { // a node that does not hold a log sees an obstacle until that has elected a leader
		wasAdmitted := slices.ContainsFunc(before, func(was log.Outlook) bool { return was.Log == o.Log && was.Admits < o.Admits })
		return canBeAdmitted(o) || wasAdmitted && !o.Led
	}
	after, err := awaitOutlook(ctx, dir, admitWithin, func(all []log.Outlook) bool {
		return !slices.ContainsFunc(all, isUnderWay) && (!log.Admitting(dir) || time.Since(began) > meetWithin)
	})
	if err != nil {
		return fmt.Errorf("it is not known which logs went on: %w", err)
	}
	for _, o := range after {
		switch i := slices.IndexFunc(before, func(was log.Outlook) bool { return was.Log == o.Log }); {
		case i < 0:
		case before[i].Admits < o.Admits && before[i].TakesOver:
			fmt.Fprintf(out, "%s has been taken over.\n", o.Log)
		case before[i].Admits < o.Admits:
			fmt.Fprintf(out, "%s has given up what the running nodes lack.\n", o.Log)
		case o.Led:
			fmt.Fprintf(out, "%s had no need to give anything up.\n", o.Log)
		}
	}
	if err := stopped(after); err != nil {
		return err
	}
	fmt.Fprintln(out, "Every log of this node has a leader. coastpic status shows when the nodes are ready.")
	return nil
}

func mayLose(o log.Outlook) bool       { return canBeAdmitted(o) && !o.TakesOver }
func isBlocked(o log.Outlook) bool     { return !o.Led && o.Obstacle != "" }
func canBeAdmitted(o log.Outlook) bool { return !o.Led && o.Obstacle == "" }

// awaitOutlook returns the first answer that passes a test, or the last within some time.
func awaitOutlook(ctx context.Context, dir string, within time.Duration, enough func([]log.Outlook) bool) ([]log.Outlook, error) {
	for began := time.Now(); ; {
		asking, cancel := context.WithTimeout(ctx, outlookWithin)
		all, err := log.AskOutlook(asking, dir)
		if cancel(); err != nil || enough(all) || time.Since(began) > within {
			return all, cmp.Or(ctx.Err(), err)
		}
	}
}

func describeLoss(o log.Outlook) string {
	if o.Log == "" {
		return "The node has no logs. Going on would begin new ones where the history ends, and lose all that was acknowledged later."
	}
	if o.TakesOver {
		return fmt.Sprintf("%s has lost the centre of %s. This one has all that was acknowledged, unless its disks are old copies, "+
			"or the other has taken over since they last met.", o.Log, strings.Join(o.Absent, " and "))
	}
	if o.LacksHistory {
		return fmt.Sprintf("%s has no leader. The running nodes have yet to copy some of its history, so going on would be without those reports. "+
			"If that is the newest, there is no picture until the absent nodes are started, on empty disks if need be.", o.Log)
	}
	holders := "an emptied, old or damaged disk had"
	if len(o.Absent) > 0 {
		holders = strings.Join(o.Absent, " and ") + " may still have"
	}
	if o.IsDirectory() {
		return fmt.Sprintf("%s has no leader. Going on would lose any later change of the nodes, sectors, sites, credentials, zones or notes that %s.", o.Log, holders)
	}
	if o.NewestMs == 0 {
		return fmt.Sprintf("%s has no leader. The running nodes have none of its records, so going on would lose all that %s.", o.Log, holders)
	}
	return fmt.Sprintf("%s has no leader. The running nodes have its records up to about %s, so going on would lose any later ones that %s.",
		o.Log, clock(o.NewestMs), holders)
}

// stopped says why each log without a leader has none.
func stopped(all []log.Outlook) error {
	var reasons []error
	for _, o := range all {
		if !o.Led {
			reasons = append(reasons, fmt.Errorf("%s cannot go on: %s", cmp.Or(o.Log, "the node"), cmp.Or(o.Obstacle, "it still has no leader, and the node's /readyz says why")))
		}
	}
	return errors.Join(reasons...)
}
