# Findings of a review of `a7e4c72`

The figures are the review's own. Its scripts, which the pages name under `scripts/`, are not in the repository: a fault that has been mended has a test in their place. [The designs](../../designs/README.md) replace what these pages propose.

| Page | Covers |
| --- | --- |
| [user.md](user.md) | A venue, an operator and a regulator at work |
| [stress.md](stress.md) | Faults under load, a soak, and the limits of scale |
| [outside.md](outside.md) | Faults that users of other systems have reported, tried here |
| [roofline.md](roofline.md) | The hardware's limits, the profile, and tried patches |
| [code.md](code.md) | The code's design and the documents |
