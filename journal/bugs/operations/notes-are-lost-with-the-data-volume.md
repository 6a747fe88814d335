# The notes that a restart needs are lost with the data's volume

**State:** partly mended: only where the validator has a second disk. The Kubernetes manifests claim one, of the default storage class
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
The default is as it was. `setup` on one disk succeeds with a hint. A validator that is only upgraded gets none, and neither does one whose config folder is made read-only later, though its notes then go in the data folder.

It was first called mended, and left to [the limit on a low N](../clients/a-low-n-that-nobody-remembers.md). An independent test refused that. On a default chain with three disks and the councillor's notes lost, the plan lifted a suspension, the suspended key reopened, and another venue reopened below a paid id. That limit says nothing of suspensions, and its proof holds only once the notes are gone. `setup` could demand either a second disk or a flag, which has not been tried.

## A failed second disk stopped the first's note of ids
The same test found it. The two files were opened together or not at all, so a disk that failed before the first write left both behind. Each is now opened by itself, and one that fails is tried again at the next start. `a_failed_second_disk_keeps_no_ids_from_the_first`, in `crates/settings/src/seen_ids.rs`, shows it.

## The tests
`test_notes_on_a_second_disk_outlive_the_first` in `check/guards/test_rights.py`. `check/deploy/test_pods.py` ends by destroying the pod's first volume, and replaces a test that only read the manifest.

`test_setup_leaves_no_notes_on_the_datas_disk_unasked`, in `check/guards/test_open_bugs.py`, is expected to fail.
