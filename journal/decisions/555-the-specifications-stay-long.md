# The design pages get shorter, and the specifications stay long

**State:** in force
**Area:** tools
**Decision:** The design pages explain the idea first, and leave tuning to the journal. The ledger's and the formats' pages keep every rule, whatever their length.
**Cost:** These pages have 27,300 words, where the plan allowed 19,000.

## The problem

A review found that the manual was written for insiders, and asked for half its length. The rewrite before had lost 23 promises.
So [272 promises were numbered first](../reviews/the-promises-of-the-design-pages.md). Words are counted by `wc -w`, which also counts a table's bars.

| Pages | Before | Plan | After |
| --- | ---: | ---: | ---: |
| The seven design pages, and testing | 11,900 | 7,900 | 9,000 |
| The API and the lab | 5,200 | 2,600 | 4,100 |
| The ledger, the formats and the old formats | 14,300 | 9,200 | 14,300 |

## The options

- **Move tuning to [the journal](../designs/the-finer-rules.md).** Taken. The protocol's page fell from 3,890 words to 2,760, although it
  gained the accounts of how a batch commits and how an id is paid once.
- **Leave lists to `--help` and `/openapi.json`.** Taken, for the lab's commands and workloads and for the API's parameters.
- **Shorten the specifications.** Not done. The Go ledger is written from them, and nearly every sentence is a rule. Setting the old
  protocols apart and turning dense paragraphs into lists left their length unchanged.
- **Move the journal's file format and the lab's report beside the code.** Not done. It would take about 1,000 words out of the count,
  and save no reader anything.

## The wrong guess

The plan assumed that a third of the specifications was repetition. They had already been squeezed, and what they needed was more words in places.
