"""West lets North take 500. South then pays West 1,000,000, in a batch that North drafts.

At 68054f5 that credit gave North room, and North took 1,000,500 from West.
"""

from workspace import Workspace, venue

# Account n holds the dollars of venue n: North is 0, South 1 and West 2.
LEDGER = """venues = 3
assets = ["USD"]
accounts = [
  { count = 1, asset = 0, venue = 0, balance = 0 },
  { count = 1, asset = 0, venue = 1, balance = 5000000 },
  { count = 1, asset = 0, venue = 2, balance = 1000 },
]
"""


def test_a_cosigners_money_does_not_lift_the_drafters_cap(workspace: Workspace) -> None:
    workspace.start_network(LEDGER)
    workspace.run(f"mandate 2 --venue 0 --room 500 {venue(2)} --id 1 --second-id 2")
    workspace.write("net.jsonl", '{"settle": [[1, -1000000], [2, 1000000]]}\n')
    drafting = f"cosign draft net.jsonl --cosigner 1:1 --valid-for 300 --out net.draft {venue(0)} --id 1"
    signing = f"--agree {workspace.json(drafting)['digest']} --max-valid-for 300 --out signed.draft"
    workspace.run(f"cosign sign net.draft {signing} {venue(1)} --id 1")
    assert workspace.json(f"cosign settle {venue(1)} --id 1")["outcomes"] == ["ok"]

    workspace.write(
        "take.jsonl", "".join(f'{{"settle": [[2, -{n}], [0, {n}]]}}\n' for n in (1000500, 501, 500))
    )
    [batch] = workspace.json(f"submit take.jsonl {venue(0)} --id 2")["batches"]
    assert [outcome == "ok" for outcome in batch["outcomes"]] == [False, False, True]
