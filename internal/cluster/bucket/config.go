package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Config names an S3 bucket. Neither the server nor the keys have a default, so history is never sent where nobody has asked for it.
// No variable of AWS's tools is read, and no metadata service is called.
type Config struct {
	URL             string `json:"url"`      // s3://BUCKET or s3://BUCKET/FOLDER
	Endpoint        string `json:"endpoint"` // such as https://HOST:PORT
	Region          string `json:"region,omitempty"`
	AccessKeyID     string `json:"access_key_id,omitempty"`     // or accessKeyVariable
	SecretAccessKey string `json:"secret_access_key,omitempty"` // or secretKeyVariable
}

const accessKeyVariable, secretKeyVariable = "COASTPIC_ARCHIVE_ACCESS_KEY_ID", "COASTPIC_ARCHIVE_SECRET_ACCESS_KEY"

// Check says what is wrong with the settings that are given. The keys may be in another machine's environment.
func (c Config) Check() error {
	if _, _, err := c.place(); err != nil {
		return err
	}
	if (c.AccessKeyID == "") != (c.SecretAccessKey == "") {
		return errors.New(`give both "access_key_id" and "secret_access_key", or neither`)
	}
	_, err := c.server()
	return err
}

func (c Config) place() (bucket, folder string, err error) {
	rest, isS3 := strings.CutPrefix(c.URL, "s3://")
	if strings.ContainsAny(rest, "@?") { // and it is not repeated, since that may be a key
		return "", "", errors.New("the URL may name only a bucket and a folder: the keys and the server have settings of their own")
	}
	bucket, folder, _ = strings.Cut(strings.TrimRight(rest, "/"), "/")
	if !isS3 || s3utils.CheckValidBucketNameStrict(bucket) != nil || folder != "" && !fs.ValidPath(folder) {
		return "", "", fmt.Errorf("the URL is %q: write it as s3://BUCKET or s3://BUCKET/FOLDER", c.URL)
	}
	return bucket, folder, nil
}

func (c Config) server() (*url.URL, error) {
	u, err := url.Parse(strings.TrimRight(c.Endpoint, "/"))
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.Path != "" || u.User != nil {
		return nil, errors.New(`give the server as "endpoint", written as https://HOST or https://HOST:PORT`)
	}
	return u, nil
}

// withKeys takes both from one place, so that they belong together.
func (c Config) withKeys() (Config, error) {
	if c.AccessKeyID == "" {
		c.AccessKeyID, c.SecretAccessKey = os.Getenv(accessKeyVariable), os.Getenv(secretKeyVariable)
	}
	if c.AccessKeyID == "" || c.SecretAccessKey == "" {
		return c, fmt.Errorf(`there are no keys for %s: give "archive.access_key_id" and "archive.secret_access_key", or set %s and %s`,
			c.URL, accessKeyVariable, secretKeyVariable)
	}
	return c, nil
}
