package main

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"strings"

	"coastpic/internal/coast"
	"coastpic/internal/offline"
	"coastpic/internal/recording"
	"coastpic/internal/sector"
)

// openMail opens the files of `fuse --mail`. They must be closed even after an error.
func openMail(layout *coast.Layout, files map[string]string) (_ map[int]offline.MailExport, closeAll func(), _ error) {
	exports, closers := map[int]offline.MailExport{}, []func(){}
	closeAll = func() {
		for _, closeOne := range closers {
			closeOne()
		}
	}
	for id, path := range files {
		region, known := layout.RegionIndex(id)
		if !known {
			return nil, closeAll, fmt.Errorf("--mail names %q, which is no region of the coast: see GET /v1/regions", id)
		} else if strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".pb") {
			return nil, closeAll, fmt.Errorf("%s: mail is exported only as JSON Lines", path)
		}
		file, err := recording.Open[sector.Logged](path)
		if err != nil {
			return nil, closeAll, err
		}
		next, stop := iter.Pull2(file.All())
		exports[region], closers = checkedMail(layout, path, next), append(closers, stop, func() { _ = file.Close() }) // it was only read
	}
	return exports, closeAll, nil
}

// checkedMail ends the run at a bad line, since no later final would be the cluster's.
func checkedMail(layout *coast.Layout, path string, next func() (*sector.Logged, error, bool)) offline.MailExport {
	number := 0
	return func() (*sector.Logged, error) {
		line, err, more := next()
		if number++; err != nil || !more {
			return nil, cmp.Or(err, io.EOF)
		}
		if err := line.Check(layout); err != nil {
			return nil, &recording.BadEntryError{Path: path, Number: number, Err: err}
		}
		return line, nil
	}
}
