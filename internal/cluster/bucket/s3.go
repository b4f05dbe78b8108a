package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// A request may take any time over a thin link, but ends when it has not advanced for this long.
var longestSilence = 20 * time.Second

var errSilent = errors.New("it does not answer")

// RequestsAtOnce is how many a reader may make, and find a connection open for each.
const RequestsAtOnce = 64

type s3 struct {
	client              *minio.Core
	url, bucket, folder string
}

// Open makes no request, so it succeeds while the server is down.
func Open(c Config) (_ Bucket, err error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	c, err = c.withKeys()
	if err != nil {
		return nil, err
	}
	server, err := c.server()
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(server.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.Proxy = RequestsAtOnce, nil
	s := &s3{url: c.URL}
	s.bucket, s.folder, _ = c.place() // it has been checked
	s.client, err = minio.NewCore(server.Host, &minio.Options{
		Creds: credentials.NewStaticV4(c.AccessKeyID, c.SecretAccessKey, ""), Secure: server.Scheme == "https",
		Transport: onlyTo{server, transport}, BucketLookup: minio.BucketLookupPath,
		Region: cmp.Or(c.Region, s3utils.GetRegionFromURL(*server), "us-east-1"), MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("the endpoint %s: %w", server, err)
	}
	s.client.SetS3EnableDualstack(false) // or it would call another host than the one that is named
	return s, nil
}

// onlyTo holds the library to the server that is named. It would take a region's own, if that were another.
type onlyTo struct {
	server *url.URL
	http.RoundTripper
}

func (o onlyTo) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.EqualFold(r.URL.Hostname(), o.server.Hostname()) {
		return nil, fmt.Errorf(`it would call %s, and the endpoint is %s: make "endpoint" and "region" agree`, r.URL.Host, o.server.Host)
	}
	answer, err := o.RoundTripper.RoundTrip(r)
	if err != nil || answer.StatusCode != http.StatusNotFound {
		return answer, err
	}
	if err := checkIsS3s(answer); err != nil {
		return nil, err
	}
	return answer, nil
}

// checkIsS3s fails a 404 that is not the store's own, such as a proxy's. The library would take it to mean that an object is gone.
func checkIsS3s(notFound *http.Response) error {
	defer notFound.Body.Close()
	said, err := io.ReadAll(io.LimitReader(notFound.Body, 64<<10))
	var own struct{ Code string }
	if err != nil || xml.Unmarshal(said, &own) != nil || own.Code == "" {
		return errors.New("it answers 404, and not as an S3 server does")
	}
	notFound.Body = io.NopCloser(bytes.NewReader(said))
	return nil
}

func (s *s3) String() string { return s.url }

// watchdog is written to as a request advances.
type watchdog struct{ *time.Timer }

func (w watchdog) Write(b []byte) (int, error) {
	w.Reset(longestSilence)
	return len(b), nil
}

func (s *s3) request(ctx context.Context, do func(context.Context, watchdog) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := watchdog{time.AfterFunc(longestSilence, func() { cancel(errSilent) })}
	defer w.Stop()
	err := do(ctx, w)
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fs.ErrNotExist
	}
	return fmt.Errorf("%s: %w: %w", s.url, ErrFailed, cmp.Or(context.Cause(ctx), err))
}

func (s *s3) Get(ctx context.Context, name string, offset, length int64, to io.Writer) error {
	var options minio.GetObjectOptions
	switch {
	case length == 0:
		return nil
	case length != ToEnd:
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	case offset > 0:
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	return s.request(ctx, func(ctx context.Context, w watchdog) error {
		body, _, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.folder, name), options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil
		} else if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.Copy(io.MultiWriter(to, w), body)
		return err
	})
}

// progress is how the library tells what it has sent: by a read of those bytes.
type progress struct{ io.Writer }

func (p progress) Read(sent []byte) (int, error) { return p.Write(sent) }

// Put gives the library a reader that can seek, or it would not try again. A bucket with a default retention needs the checksum.
func (s *s3) Put(ctx context.Context, name string, content []byte, pace io.Writer) error {
	return s.request(ctx, func(ctx context.Context, w watchdog) error {
		whole := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, Progress: progress{io.MultiWriter(pace, w)}}
		_, err := s.client.Client.PutObject(ctx, s.bucket, path.Join(s.folder, name), bytes.NewReader(content), int64(len(content)), whole)
		return err
	})
}

func (s *s3) List(ctx context.Context, folder string) (entries []Entry, err error) {
	prefix := strings.TrimLeft(path.Join("/", s.folder, folder)+"/", "/")
	err = s.request(ctx, func(ctx context.Context, w watchdog) error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
			w.Reset(longestSilence)
			if object.Err != nil {
				return object.Err
			}
			if name, isFolder := strings.CutSuffix(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
				entries = append(entries, Entry{name, isFolder, object.Size})
			}
		}
		return ctx.Err() // which ends a listing without a word
	})
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Name, b.Name) })
	return entries, err
}

func (s *s3) Delete(ctx context.Context, name string) error {
	return s.request(ctx, func(ctx context.Context, _ watchdog) error {
		return s.client.RemoveObject(ctx, s.bucket, path.Join(s.folder, name), minio.RemoveObjectOptions{})
	})
}
