# The manual, by reader

**The problem.** `docs/` had 27 pages and 67,300 words (by `wc -w`, which counts a table's bars too). Thirteen pages had over 2,500, and the runbook and the design over 7,000 each.
A trial from an operator's point of view could not use the API's tables, most of the limits, or the README's known issues, which were most of its words and were keyed by tests' names.
The hardest passages gave a rule in private words and left out the problem that it solves: "Nothing shows how a round trip divides, so a command counts as given as early as it can have been."
"Voter", "etag" and "journal" were not in the glossary, and eight counters that all mean "newer" were nowhere side by side.

## What was decided

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How to divide it | By reader, and then by task. The README's table has a newcomer, an operator, reference and a developer | A folder for each reader. Programs' messages, the units and many comments name pages, and the package's test expects one folder |
| The runbook | Five pages. The first keeps its name and lists every alert, and every entry that a program's message names. Headings and commands are unchanged, and the test finds an entry on whichever page has it | One shorter page. Its length is procedures, each of which somebody needs on a bad day |
| Known issues | The README has those that lose data or answer wrongly, by what a user would see. `docs/known-issues.md` has all, with their tests, and is what the test of open bugs reads | Naming tests in the README, where they mean nothing to somebody who is deciding whether to try Baton |
| Thresholds that only a developer of one part needs | A README beside that code, which the package installs | Comments beside the constants, which would be the better place but rebuild every program; or cutting them, though they still hold |
| What others do | [prior-art.md](prior-art.md) | The design, since it is no rule of Baton's |
| The wire protocol | The basic protocol on one page, and its extensions on another | Moving it beside the code. Peers are written from it |
| A rule's wording | The problem first, and then the rule. A sentence with many conditions became a list or a table | Keeping the short form. The plain one is usually longer |

## What it came to

`docs/` has 43 pages and about 62,000 words. Only `results.md` has over 2,500. The README went from 1,540 words to about 1,100.

**The aim of 38,000 to 45,000 words was missed.** The wrong guess was that much of the manual was repetition or detail for developers. About 10,000 words were the latter, and moved.
Reasons, a list of alerts, the steps of installation and the page of known issues added nearly half of that back. Nearly all the rest states a promise, a limit or a step that an operator can meet,
and moving that under `src/` would lower the count and hide it from its reader. What could still go is the API's table of refusals, once the `.proto` comments have all of it, and the passages about 0.3.0, once that is no longer a peer.

The long pages were rewritten where they were hard to read, and their tables mostly kept. The short pages on newer features were left as they were. Nobody has yet installed Baton from the new pages alone.

## What went wrong on the way

- Splitting a sentence can change what it says. "Or is paused while a host has yet to report, or while the host of a copy that was adopted before is away" first became two separate refusals of `AdoptVm`. The code has both for a paused copy only.
- `baton-core` is tested from a tree with no `simulation/` or `tests/`, so the package's READMEs are optional files. The test for dead links in the full package still notices one that is missing.
- Many comments in tests, and some in C++ and `.proto` files, name the page on which a sentence used to be. Each such page links to the parts that left it.

## The arrangement before this

An earlier revision made 17 pages of 31, which had been one for each part of the code. It began the READMEs in `src/control`, `src/transport` and `src/store/member`.
It also had the package install whatever the pages link to, in the same relative places, since rewriting the links would need a public address for the source. `docs/workloads.md` is left from then as a pointer, because the command line's sources name it.
