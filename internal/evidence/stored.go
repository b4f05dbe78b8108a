package evidence

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strconv"

	"golang.org/x/sync/errgroup"

	"coastpic/api"
	"coastpic/internal/sector"
)

// To fuse 15 minutes of the coast again takes as long as they lasted. So an export has the box's stored tracks, unless sources are asked for.

// writeStored writes the pictures in order of time and region. It asks for one stretch of history at a time, and for the next meanwhile.
func (e *export) writeStored(ctx context.Context, to io.Writer, regions []string) error {
	stretches := make(chan storedStretch)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer close(stretches)
		return e.readStored(ctx, regions, stretches)
	})
	tasks.Go(func() error {
		for s := range stretches {
			for timeMs := s.fromMs; timeMs <= s.toMs; timeMs += 1000 {
				for _, pictures := range s.byRegion {
					if err := e.writeStoredPicture(to, timeMs, pictures[timeMs]); err != nil {
						return err
					}
				}
			}
		}
		return nil
	})
	return tasks.Wait()
}

type storedStretch struct {
	fromMs, toMs int64
	byRegion     []map[int64]*api.Picture
}

func (e *export) readStored(ctx context.Context, regions []string, stretches chan<- storedStretch) error {
	for fromMs := (e.FromMs + 999) / 1000 * 1000; fromMs <= e.ToMs; fromMs += sector.StretchMs - fromMs%sector.StretchMs {
		s := storedStretch{fromMs: fromMs, toMs: min(e.ToMs, fromMs-fromMs%sector.StretchMs+sector.StretchMs-1000)}
		for _, region := range regions {
			pictures, err := e.storedPictures(ctx, region, s.fromMs, s.toMs)
			if err != nil {
				return err
			}
			s.byRegion = append(s.byRegion, pictures)
		}
		select {
		case stretches <- s:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (e *export) storedPictures(ctx context.Context, region string, fromMs, toMs int64) (map[int64]*api.Picture, error) {
	pictures := map[int64]*api.Picture{}
	path := fmt.Sprintf("/v1/regions/%s/pictures?revision=0&from_ms=%d&to_ms=%d&bbox=%s", region, fromMs, toMs, e.box())
	return pictures, e.source.read(ctx, path, func(body io.Reader) error {
		return eachLine(body, func(line []byte) error {
			picture := new(api.Picture)
			err := picture.UnmarshalJSON(line)
			pictures[picture.TimeMs] = picture
			return err
		})
	})
}

func (e *export) writeStoredPicture(to io.Writer, timeMs int64, picture *api.Picture) error {
	if picture == nil {
		e.unshownMs = append(e.unshownMs, timeMs)
		return nil
	}
	e.table.add(picture)
	_, err := to.Write(append(picture.AppendJSON(nil), '\n'))
	return err
}

// writeBoxedReport takes one that the cluster has found in the box. To parse each whole would take longer than all the rest.
func (e *export) writeBoxedReport(to io.Writer, line []byte) error {
	_, rest, _ := bytes.Cut(line, []byte(`"logged_ms":`)) // within a string, its quotes would be escaped
	loggedMs, err := strconv.ParseInt(string(rest[:max(bytes.IndexAny(rest, ",}"), 0)]), 10, 64)
	if err != nil {
		return fmt.Errorf("a report has no logged_ms: %.100s", line)
	}
	return e.writeLogged(to, line, loggedMs)
}

// isOfOlderRules reports whether the cluster can no longer fuse both ends of the export again. Its stored tracks do not show that.
func (e *export) isOfOlderRules(ctx context.Context) bool {
	regions, _ := e.regions(ctx, e.showsTracks) // then it has shown no such thing
	for _, region := range regions {
		for _, timeMs := range []int64{(e.FromMs - 1) / 1000 * 1000, e.ToMs / 1000 * 1000} {
			if picture, _ := e.picture(ctx, region, timeMs); picture.Stored {
				return true
			}
		}
	}
	return false
}
