# An amount was refused as `final`, and was paid once the directory was mended

**State:** mended
**Cost:** None.

## How it showed

An independent test of the clients had a directory name yen accounts by mistake. "1.50" was refused as `final`, and the same request was later paid. A later test found the same of a wrong row that gave a line one account twice.

## The cause

The decimals come from the account that the directory names, but the refusal was classed as the line's own fault.

## The fix

A number that does not fit its asset has the class `person`. What is no number at all stays `final`. A line with a name is also checked as soon as it is translated, and no fault that this finds is `final`.

## The tests

`too_many_decimals_for_the_account_that_a_directory_names_is_not_final` and `an_account_that_a_wrong_row_names_twice_is_not_final` in `crates/cli/tests/cli/venue/answers.rs`.
