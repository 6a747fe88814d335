# A net measured a third venue's funder, and that venue saw nothing

**State:** mended
**Cost:** An honest net can leave one smallest unit needlessly drawn from such a funder, for each account.

## How it showed
An independent test found a bank's exact balance with 20 nets. Each drew a guess through a mandated account, and paid it back. Only that account's keeper saw any lines.

## The cause
Step 6 of a net repays needless draws, and a draw that falls to zero is in no view.

## The fix
One unit stays drawn from a hidden funder that has another keeper than its account. Repaying nothing would show the guess's size too, but would use up honest members' credit lines. [The probe still works.](a-mandate-measures-a-funder.md)

## The test
`a_third_venue_sees_a_draw_on_its_funder_though_the_net_pays_it_back`, in `crates/ledger/tests/ledger/privacy.rs`.
