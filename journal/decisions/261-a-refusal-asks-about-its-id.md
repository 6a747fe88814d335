# A refusal first asks whether its id is used

**State:** in force
**Area:** clients
**Decision:** An invalid attempt at an id that is paid, withdrawn or signed for fails as `id_in_use`.
**Cost:** A refusal waits for one commit, and for up to 5 s if the chain cannot be read. A valid cycle asks nothing more.

## The problem
[A paid id was told "nothing was sent"](../bugs/clients/nothing-was-sent-for-a-paid-id.md). That was true of the attempt, and invited paying again under a new id.

## The options
| Option | Verdict |
| --- | --- |
| Reword the message | Programs read the code and the status. |
| Answer with the earlier receipts | Nothing shows that an unreadable body is the same cycle. |
| Ask only the journal | Another gateway may have paid it. |
| `id_reused` | It says that the id has ended with another cycle, and the journal records that. |
| `id_in_use`, from the journal and then the chain | Chosen. Its remedies, `paid` and `withdraw`, are already right. |

`Venue::check_unused` is the one rule. In the gateway a route reaches its parameters and body only through `Input::read`, which applies it, so a wrong header or parameter is covered too.

An independent test found a hole in the first form: after a restart, an id whose heights were lost looked unused, though the journal with its receipts could still repeat it. So any id that may be older than the restart counts as in use.

If the chain cannot be read, the refusal keeps its code, since a person with a typing error needs that. The commands say that the id was not looked up, and the gateway answers 503.

`cosign` still refuses another venue's draft as `bad_draft` without asking, since it must work offline and its words claim nothing about the id. Nor does `reopen`, whose corrections move no money. A wrong token is told nothing.

## Statuses
An unknown code used to be a 500, which the manual says to repeat. It is now a 409, and only listed codes are 5xx. A forgotten code then stops a caller too soon, which is safer than a loop that never ends.
