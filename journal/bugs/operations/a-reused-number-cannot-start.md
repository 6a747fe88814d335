# A newcomer with a reused number could not start, and its cure stalled the chain

**State:** mended
**Cost:** none

## How it showed
An independent test of the operators' tools gave a new key the number of a validator that had sat through an offline hand-over. Its fresh folder stopped with `data_folder_epoch_ended`. The `migrate apply` that this asks for made it `forgotten`.

## The cause
The store asked whether the folder's number had sat under that hand-over, and `apply` whether that number had signed it.

## The fix
Both ask about the key. The folder's format is unchanged, since the key is given when it is opened.

## The test
`a_new_key_starts_as_new_under_a_number_whose_holder_sat_through_a_hand_over`, in `crates/hand-over/tests/hand_over/members.rs`.
