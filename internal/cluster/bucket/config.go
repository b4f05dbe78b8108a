package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Config names an S3 bucket. What it leaves out is taken from the variables that AWS's own tools read. The server and
// the keys have no defaults, so history is never sent where nobody has asked for it, and no metadata service is called.
type Config struct {
	URL             string `json:"url"`                // s3://BUCKET or s3://BUCKET/FOLDER
	Endpoint        string `json:"endpoint,omitempty"` // such as https://s3.eu-west-2.amazonaws.com
	Region          string `json:"region,omitempty"`
	AccessKeyID     string `json:"access_key_id,omitempty"`
	SecretAccessKey string `json:"secret_access_key,omitempty"`

	sessionToken string
}

// Check says what is wrong with the settings that are given. The rest may be in another machine's environment.
func (c Config) Check() error {
	if _, _, err := c.place(); err != nil {
		return err
	}
	if (c.AccessKeyID == "") != (c.SecretAccessKey == "") {
		return errors.New(`give both "access_key_id" and "secret_access_key", or neither`)
	}
	if _, err := c.server(); c.Endpoint != "" {
		return err
	}
	return nil
}

func (c Config) place() (bucket, folder string, err error) {
	rest, isS3 := strings.CutPrefix(c.URL, "s3://")
	if strings.ContainsAny(rest, "@?") { // and it is not repeated, since that may be a key
		return "", "", errors.New("the URL may name only a bucket and a folder: the keys and the server have settings and variables of their own")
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
		return nil, errors.New("write the endpoint as https://HOST or https://HOST:PORT")
	}
	return u, nil
}

// withEnvironment takes both keys from one place, so that they belong together.
func (c Config) withEnvironment() (Config, error) {
	c.Endpoint = cmp.Or(c.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	c.Region = cmp.Or(c.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	if c.AccessKeyID == "" {
		c.AccessKeyID, c.SecretAccessKey, c.sessionToken = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	}
	if c.Endpoint == "" {
		return c, fmt.Errorf(`no server is named for %s: set AWS_ENDPOINT_URL, or a node's "archive.endpoint", such as to https://s3.eu-west-2.amazonaws.com`, c.URL)
	}
	if c.AccessKeyID == "" || c.SecretAccessKey == "" {
		return c, fmt.Errorf(`there are no keys for %s: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a node's "archive.access_key_id" and "archive.secret_access_key"`, c.URL)
	}
	return c, nil
}
