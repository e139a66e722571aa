# Thirty-one pages into seventeen

**The problem.** `docs/` had 31 pages and 59,000 words, one page for each part of the code. An operator found how to run the store between its
internal rules, limits came in no order, and figures stood on five pages, several with no commit.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The guides to newer features | Real guests, fencing, and rollouts with policies and placement keep their pages. Events joined monitoring | Folding them into the runbook, which is already the longest page |
| Timers and thresholds that only a developer of that part needs | A README beside the code, in `src/control`, `src/transport` and `src/store/member` | Cutting them, since they still hold and the code does not gather them; or adding their 5,600 words to architecture and design |
| Links in the package | It installs what the pages link to, in the same relative places. Pages name source files and tests without a link | Rewriting links as the package is built, which needs a public address for the source; installing the source |

Most of what left `docs/` was moved, not cut, so the whole is no shorter. `docs/workloads.md` is left as a pointer, since two messages of `baton vm create` name it.
Some comments in C++ and `.proto` files still name the old pages.
