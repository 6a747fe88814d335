# The notes that a restart needs are lost with the data's volume

**State:** open
**Cost:** An operator must put `epochs_file` on another disk.

## How it showed
By reading, and an independent review agreed. `epochs.json.council` and `epochs.json.ids-N` are meant to outlive the data folder. They tell a restart what the council had decided, and how high each venue's ids had gone. But `setup` puts them beside the data folder, the Kubernetes manifest has one writable volume, and with a read-only config folder they go in the data folder itself.

So the disaster that loses the heights usually loses the notes. Only a councillor's own notes then show a lost suspension, and [too low an N](../clients/a-low-n-that-nobody-remembers.md) can pay a line twice.

## What is left to try
No fix has been attempted. The manifest could have a second volume, and `setup` could ask for a second disk. Existing validators would have to move their `epochs.json` there.

## The test
`test_kubernetes_gives_the_notes_for_a_restart_a_volume_apart_from_the_data`, in `check/guards/test_open_bugs.py`, is expected to fail. It reads the manifest, and does not cover `setup` or a read-only folder.
