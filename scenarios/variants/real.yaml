about: Every trouble that honest sites and real ships bring, together.
extends: traffic+labels+shadows
