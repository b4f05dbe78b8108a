package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coastpic/internal/cluster/bucket"
	"coastpic/internal/cluster/bucket/buckettest"
)

func open(t *testing.T, c bucket.Config) bucket.Bucket {
	t.Helper()
	b, err := bucket.Open(c)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func put(t *testing.T, b bucket.Bucket, name, content string) {
	t.Helper()
	if err := b.Put(t.Context(), name, []byte(content), io.Discard); err != nil {
		t.Fatal(err)
	}
}

func TestTheBucketInMemoryBehavesAsARealOneDoes(t *testing.T) {
	for _, b := range []bucket.Bucket{open(t, buckettest.Start(t).Config), new(buckettest.Memory)} {
		for _, name := range []string{"s1/a", "s1/tracks/b", "s10/c", "gone"} {
			put(t, b, name, "0123456789")
		}
		put(t, b, "s1/empty", "")
		ranges := map[[2]int64]string{{0, bucket.ToEnd}: "0123456789", {7, bucket.ToEnd}: "789", {0, 1}: "0", {8, 5}: "89", {10, 1}: ""}
		for r, want := range ranges {
			var got strings.Builder
			if err := b.Get(t.Context(), "s1/a", r[0], r[1], &got); err != nil || got.String() != want {
				t.Errorf("%s gives %q for %v: %v", b, &got, r, err)
			}
		}
		if err := errors.Join(b.Delete(t.Context(), "gone"), b.Delete(t.Context(), "gone")); err != nil {
			t.Error(err)
		}
		if _, err := bucket.Read(t.Context(), b, "gone"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s says of a deleted object: %v", b, err)
		}
		for folder, want := range map[string][]bucket.Entry{
			"":   {{Name: "s1", IsFolder: true}, {Name: "s10", IsFolder: true}},
			"s1": {{Name: "a", Bytes: 10}, {Name: "empty"}, {Name: "tracks", IsFolder: true}},
			"s2": nil,
		} {
			if got, err := b.List(t.Context(), folder); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s lists %v in %q: %v", b, got, folder, err)
			}
		}
		const overAPage = 1010
		for i := range overAPage {
			put(t, b, fmt.Sprint("many/", i), "")
		}
		if got, err := b.List(t.Context(), "many"); err != nil || len(got) != overAPage {
			t.Errorf("%s lists %d objects: %v", b, len(got), err)
		}
	}
}

func TestNoFailureOfTheServerPassesForAMissingObject(t *testing.T) {
	server := buckettest.Start(t)
	requireFailures := func(c bucket.Config, says string) {
		b := open(t, c)
		_, getErr := bucket.Read(t.Context(), b, "a")
		_, listErr := b.List(t.Context(), "")
		for _, err := range []error{getErr, listErr, b.Delete(t.Context(), "a"), b.Put(t.Context(), "a", nil, io.Discard)} {
			if err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), says) ||
				strings.Contains(err.Error(), c.SecretAccessKey) {
				t.Errorf("it should say %q, and says %v", says, err)
			}
		}
	}
	otherBucket, wrongKey := server.Config, server.Config
	otherBucket.URL, wrongKey.SecretAccessKey = "s3://histroy", "mistyped"
	requireFailures(otherBucket, "bucket does not exist")
	requireFailures(wrongKey, "signature")
	server.Stop()
	requireFailures(server.Config, "refused")
}

// Open makes no request, so none of these reaches any address.
func TestNeitherTheServerNorTheKeysHaveADefault(t *testing.T) {
	t.Setenv("COASTPIC_ARCHIVE_ACCESS_KEY_ID", "")
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "http://127.0.0.1:9000")
	}
	const local = "http://127.0.0.1:9000"
	for c, says := range map[bucket.Config]string{
		{URL: "s3://history", AccessKeyID: "a", SecretAccessKey: "b"}: "give the server",
		{URL: "s3://history", Endpoint: local}:                        "no keys",
		{URL: "s3://history", Endpoint: local, AccessKeyID: "a"}:      "give both",
		{URL: "s3://history/../other", Endpoint: local}:               "s3://BUCKET",
		{URL: "gs://history", Endpoint: local}:                        "s3://BUCKET",
		{URL: "s3://a:hidden@history", Endpoint: local}:               "only a bucket",
	} {
		if _, err := bucket.Open(c); err == nil || !strings.Contains(err.Error(), says) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%s should say %q, and says %v", c.URL, says, err)
		}
	}
}

func TestAReaderFetchesLittleForAPartAndSeldomForTheWhole(t *testing.T) {
	content, b, requests := make([]byte, 10<<20+5), new(buckettest.Memory), 0
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	put(t, b, "a", string(content))
	b.SetFault(func(context.Context, string, string) error { requests++; return nil })
	reader, size := bucket.NewReader(t.Context(), b, "a", int64(len(content))), int64(len(content))
	for _, r := range []struct {
		offset, length int64
		requests       int
	}{{size - 4, 4, 1}, {3 << 20, 100_000, 2}, {0, size, 9}} {
		got, err := io.ReadAll(io.NewSectionReader(reader, r.offset, r.length))
		if err != nil || !bytes.Equal(got, content[r.offset:][:r.length]) || requests != r.requests {
			t.Errorf("after %+v it has made %d requests: %v", r, requests, err)
		}
	}
	if _, err := bucket.NewReader(t.Context(), b, "a", size+1).ReadAt(make([]byte, 1), size); !errors.Is(err, bucket.ErrShort) {
		t.Errorf("a short object gives %v", err)
	}
}
