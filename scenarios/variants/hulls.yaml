about: Hulls are 5 to 400 m long. AIS gives the antenna; a radar gives the near side, splits long hulls and merges close ones.
extends: makes
hulls: {real: true, misdescribed_share: 0.2}
