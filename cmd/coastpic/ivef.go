package main

import (
	"fmt"
	"os"

	"coastpic/internal/formats/ivef"
)

// ivefVariable keeps the password out of the list of processes.
const ivefVariable = "COASTPIC_IVEF_LOGIN"

func ivefLogin() (ivef.Login, error) {
	login, err := ivef.ParseLogin(os.Getenv(ivefVariable))
	if err != nil {
		return login, fmt.Errorf("IVEF needs a login in $%s: %w", ivefVariable, err)
	}
	return login, nil
}
