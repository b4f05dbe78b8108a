package evidence

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"coastpic/api"
	"coastpic/internal/sector"
)

// To fuse 15 minutes of the coast again takes as long as they lasted. So an export has the box's stored tracks, unless sources are asked for.

// writeStored asks for one stretch of history at a time, and writes its pictures in order of time and region.
func (e *export) writeStored(ctx context.Context, to io.Writer, regions []string) error {
	for fromMs := (e.FromMs + 999) / 1000 * 1000; fromMs <= e.ToMs; fromMs += sector.StretchMs - fromMs%sector.StretchMs {
		toMs := min(e.ToMs, fromMs-fromMs%sector.StretchMs+sector.StretchMs-1000)
		byRegion := make([]map[int64]*api.Picture, len(regions))
		for i, region := range regions {
			var err error
			byRegion[i], err = e.storedPictures(ctx, region, fromMs, toMs)
			if err != nil {
				return err
			}
		}
		for timeMs := fromMs; timeMs <= toMs; timeMs += 1000 {
			for _, pictures := range byRegion {
				if err := e.writeStoredPicture(to, timeMs, pictures[timeMs]); err != nil {
					return err
				}
			}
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
			err := json.Unmarshal(line, picture)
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
