about: A varied coast whose sites are all honest.
extends: varied
honest: true
