package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"coastpic/internal/cluster/archive"
	"coastpic/internal/cluster/archive/folder"
	"coastpic/internal/migrate/crossing"
)

func init() {
	var coastPath, listPath, from, to string
	cmd := &cobra.Command{
		Use:   "cross --coast COAST --credentials LIST --from OLD --to NEW",
		Short: "Rewrite a backup of the first version, so that this one can restore it",
		Long: "The first version kept a log for each region. This writes its reports and verdicts as a backup with a log for each\n" +
			"sector. Pictures do not cross. It changes nothing in OLD, and if it is interrupted it goes on when run again.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			layout, err := readLayout(coastPath)
			if err != nil {
				return err
			}
			listing, err := os.ReadFile(listPath)
			if err != nil {
				return err
			}
			revoked, err := crossing.RevokedIn(string(listing))
			if err != nil {
				return fmt.Errorf("%s: %w", listPath, err)
			}
			if err := copyDirectory(cmd, nil, to, revoked...); err != nil {
				return err
			}
			bar := newProgressBar("rewriting", 0)
			reports, err := crossing.Rewrite(cmd.Context(), layout, archive.In(from), archive.In(to), func() { _ = bar.Add(1) })
			bar.Finish()
			cmd.Printf("rewrote %d reports\n", reports)
			if err != nil {
				return err
			}
			return folder.WriteShape(archive.In(to), layout.Shape())
		},
	}
	cmd.Flags().StringVar(&coastPath, "coast", "", "the coast `file` that the new cluster will run with")
	cmd.Flags().StringVar(&listPath, "credentials", "", "a `file` of what the old program's \"credential list\" printed, so that revoked tokens stay revoked")
	cmd.Flags().StringVar(&from, "from", "", "the old backup's `directory`")
	cmd.Flags().StringVar(&to, "to", "", "the new backup's `directory`")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("coast"), cmd.MarkFlagRequired("credentials"), cmd.MarkFlagRequired("from"), cmd.MarkFlagRequired("to")))
	root.AddCommand(cmd)
}
