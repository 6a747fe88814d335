# A restart revived a right to list

**State:** mended
**Cost:** A lister whose leave a lost decree had cut is suspended until the council resumes it.

## How it showed
In an independent test of the operators' tools, a decree ended a venue's leave to list, and a restart lost it. Nobody was asked, and the venue took an asset's name for good.

## The cause
The powers that a restart guards were a list of two, beside a `_ => None` that took in each new order.

## The fix
A lister holds an office, like an issuer or an administrator, and one function says whether a state gives more of an office than a decree left. That covers a lower count, a longer prefix, and an administrator that may no longer void pledges. Its match names every order, so a new one does not compile until it is placed.

A lister lowers its own count by listing. So two states with no decree between them are compared after adding back what it has listed. At first any two were, and an independent test had the council's own listing pass for the lister's. Now a lister that used its leave beside a lost decree is suspended too.

## The test
`test_a_restart_gives_no_right_to_list_back` and the test after it, in `check/guards/test_rights.py`.
