package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"coastpic/api"
	"coastpic/internal/recording"
)

func init() {
	var in, out, kind string
	cmd := &cobra.Command{
		Use:     "convert --in A --out B",
		Short:   "Turn a recording from one form into another",
		Long:    "Turn a recording from one form into another, without changing any number.\n\n" + formsHelp,
		Example: "  coastpic convert --in day.jsonl.gz --out day.pb\n  coastpic convert --kind pictures --in pictures.pb --out pictures.jsonl",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch kind {
			case "arrivals":
				return convert[api.Arrival](cmd, in, out)
			case "pictures":
				return convert[api.Picture](cmd, in, out)
			case "verdicts":
				return convert[api.Acknowledgement](cmd, in, out)
			}
			return fmt.Errorf("--kind is %q: use arrivals, pictures or verdicts", kind)
		},
	}
	cmd.Flags().StringVar(&in, "in", "", "the `file` to read")
	cmd.Flags().StringVar(&out, "out", "", "the `file` to write")
	cmd.Flags().StringVar(&kind, "kind", "arrivals", "what the file holds: arrivals, pictures or verdicts")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("in"), cmd.MarkFlagRequired("out")))
	root.AddCommand(cmd)
}

func convert[T any](cmd *cobra.Command, inPath, outPath string) (err error) {
	in, err := recording.Open[T](inPath)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := createBeside(outPath, inPath)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, out.Close()) }()
	var written, skipped int
	for entry, err := range withProgress("converting", in) {
		if _, bad := errors.AsType[*recording.BadEntryError](err); bad {
			cmd.PrintErrln(err)
			skipped++
			continue
		}
		if err == nil {
			err = cmp.Or(cmd.Context().Err(), out.Write(any(entry).(recording.Entry)))
		}
		if err != nil {
			return err
		}
		written++
	}
	if written == 0 && skipped > 0 {
		return fmt.Errorf("nothing in %s could be read: check --kind, and the ending of its name", inPath)
	}
	cmd.PrintErrf("converted %d entries, skipped %d\n", written, skipped)
	return nil
}
