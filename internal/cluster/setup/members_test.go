package setup

import "testing"

func TestANodeMayNameItsCentre(t *testing.T) {
	for text, want := range map[string]string{
		"n1=10.0.0.1": "10.0.0.1:8403 ", "n1=10.0.0.1@north": "10.0.0.1:8403 north", "n1=[::1]:9000@Tromsø": "[::1]:9002 Tromsø", "n1=10.0.0.1@": "",
	} {
		members, err := ParseMembers([]string{text}, nil)
		if (err != nil) != (want == "") || err == nil && members[0].Log+" "+members[0].Centre != want {
			t.Errorf("%s is read as %+v, %v", text, members, err)
		}
	}
}
