# The notes that a restart needs were lost with the data's volume

**State:** mended, where the validator has a second disk. On Kubernetes it has one by default
**Cost:** One more small volume. It takes a second write of eight bytes for each venue at each height that raises an id, and a second sync a second, on the threads that did the first. Counted, and not timed. If that disk fails, the validator does not start or enter an epoch until it is mended or unlinked.

## How it showed
By reading, and an independent review agreed. `epochs.json.council` and `epochs.json.ids-N` are meant to outlive the data folder. They tell a restart what the council had decided, and how high each venue's ids had gone. But `setup` puts them beside the data folder, the Kubernetes manifest had one writable volume, and with a read-only config folder they go in the data folder itself.

So the disaster that lost the heights usually lost the notes.

## The fix
A folder `second-disk` beside the epochs file gets a copy of that file and of both notes, and every reader looks there too. The manifests mount a second claim there. It also serves a read-only config folder. Each start brings both places up to date, so a disk that is added late has the earlier decrees.

| Option | Verdict |
| --- | --- |
| Move the data folder to a new claim. | Operators who applied the new manifest would all start on empty disks. |
| Point `epochs_file` at the new claim. | Every operator must move files by hand, and edit the config again after each lost disk. |
| A new setting. | The last release refuses a config that has it, so nobody could go back. The setting is lost with the disk too. |
| Have `setup` refuse a single disk. | It breaks every documented ceremony, and a machine with one disk has no better answer to give. `setup` says what to mount instead. |
| A copy in a folder of a fixed name. | Chosen. |

## What is left
A machine that is given one disk has no place that outlives it, and no program can choose a second one unasked. That is the loss of a whole machine, which [the limit](../clients/a-low-n-that-nobody-remembers.md) covers. Only the councillors' notes then show a lost suspension.

## The tests
`test_notes_on_a_second_disk_outlive_the_first` in `check/guards/test_rights.py`. `check/deploy/test_pods.py` ends by destroying the pod's first volume, and replaces a test that only read the manifest.
