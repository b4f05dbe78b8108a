package evidence

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"coastpic/api"
	"coastpic/internal/cluster/pki"
)

// Verified is what a sound export holds.
type Verified struct {
	Request
	Pictures, Seconds int
	sums              checksums // of all but the signature
	signature         *pki.Signature
	files             fs.FS
}

// Verify checks an export on its own: every file against its checksum, and every picture against
// its digest. That finds damage and careless changes. Only Compare and Origin find a forgery.
func Verify(files fs.FS) (v Verified, err error) {
	v.files = files
	listed, err := fs.ReadFile(files, sumsFile)
	if err != nil {
		return v, fmt.Errorf("it is no export of evidence: %w", err)
	}
	if v.sums, err = sumsOf(files); err != nil {
		return v, err
	}
	if string(listed) != v.sums.String() {
		return v, fmt.Errorf("a file has been changed, added or removed. %s lists\n%sand the files are\n%s", sumsFile, listed, v.sums)
	}
	delete(v.sums, signatureFile)
	if v.signature, err = readSignature(files); err != nil {
		return v, err
	}
	request, err := fs.ReadFile(files, requestFile)
	if err := errors.Join(err, json.Unmarshal(request, &v.Request), v.Check()); err != nil {
		return v, fmt.Errorf("%s: %w", requestFile, err)
	}
	err = v.checkPictures(files)
	return v, err
}

func sumsOf(files fs.FS) (checksums, error) {
	sums := checksums{}
	return sums, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == sumsFile {
			return err
		}
		file, err := files.Open(name)
		if err != nil {
			return err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		sums[name] = fmt.Sprintf("%x", hash.Sum(nil))
		return errors.Join(err, file.Close())
	})
}

func (v *Verified) checkPictures(files fs.FS) error {
	file, err := files.Open(picturesFile)
	if err != nil {
		return err
	}
	defer file.Close()
	var lastMs int64
	return eachLine(file, func(line []byte) error {
		var picture api.Picture
		if err := json.Unmarshal(line, &picture); err != nil {
			return fmt.Errorf("%s, line %d: %w", picturesFile, v.Pictures+1, err)
		}
		stated := picture.Digest
		if picture.Seal(); picture.Digest != stated {
			return fmt.Errorf("the picture of %s at %d does not match its digest", picture.Region, picture.TimeMs)
		}
		if v.Pictures++; picture.TimeMs != lastMs {
			v.Seconds, lastMs = v.Seconds+1, picture.TimeMs
		}
		return nil
	})
}
