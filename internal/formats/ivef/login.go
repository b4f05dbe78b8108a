package ivef

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	plainPassword                  = 1
	accepted, declined, restricted = 1, 2, 3
	periodically                   = 2
)

// Login is the name and password of a feed's reader.
type Login struct{ Name, Password string }

// ParseLogin reads NAME:PASSWORD.
func ParseLogin(text string) (Login, error) {
	name, password, _ := strings.Cut(text, ":")
	if name == "" || password == "" {
		return Login{}, errors.New("write it as NAME:PASSWORD")
	}
	return Login{name, password}, nil
}

// Request is what a reader sends first.
func (l Login) Request() []byte {
	return appendMessage(nil, body{LoginRequest: &loginRequest{plainPassword, l.Name, l.Password}})
}

// Judge returns a server's answer to a reader's first frame, and an error if that must be turned away.
func (l Login) Judge(frame []byte) (answer []byte, err error) {
	m, err := readMessage(frame)
	asked := m.Body.LoginRequest
	switch {
	case err != nil || asked == nil:
		return nil, errors.New("its first message is no LoginRequest")
	case asked.Encryption != plainPassword:
		err = errors.New("give the password with Encryption 1, over TLS")
	case !isSame(asked.Name+"\x00"+asked.Password, l.Name+"\x00"+l.Password):
		err = errors.New("the name or the password is wrong")
	}
	verdict := response{ResponseOn: m.Header.ID, Result: accepted}
	if err != nil {
		verdict.Result, verdict.Reason = declined, err.Error()
	}
	return appendMessage(nil, body{LoginResponse: &verdict}), err
}

func isSame(a, b string) bool {
	x, y := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(x[:], y[:]) == 1
}

// Answer returns what either end owes the other for a frame after the login, if anything. An error ends the connection.
func Answer(frame []byte) ([]byte, error) {
	m, _ := readMessage(frame) // a damaged one is owed nothing
	switch b := m.Body; {
	case b.Ping != nil:
		return appendMessage(nil, body{Pong: &pong{ResponseOn: m.Header.ID, TimeStamp: timeText(time.Now().UnixMilli())}}), nil
	case b.Logout != nil:
		return nil, errors.New("the other end has logged out")
	case b.ServiceRequest != nil:
		verdict := response{ResponseOn: m.Header.ID, Result: restricted, Reason: "this feed sends all of its tracks each second"}
		return appendMessage(nil, body{ServiceRequestResponse: &verdict}), nil
	case b.LoginResponse != nil && b.LoginResponse.Result == accepted:
		var request serviceRequest
		request.Transmission.Type, request.Transmission.Period = periodically, 1
		return appendMessage(nil, body{ServiceRequest: &request}), nil
	case b.LoginResponse != nil:
		return nil, fmt.Errorf("the login is declined: %.256q", b.LoginResponse.Reason)
	}
	return nil, nil
}
