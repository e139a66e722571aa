# A capped drain opened more attempts than its cap could pause

Found by an independent test of the core, in plain use.

**How it showed.** Ten idle VMs with much final state each needed 4 s under a drain's cap, and had a deadline of 12 s. The drain opened nearly all at once, and ended with four blocked.

**Cause.** A host's backlog counted only state that had never been sent. An attempt whose pause waited for the cap counted as nothing, so the link looked idle.

**Fix.** While a cap puts a pause off, all that the attempt has left is in the backlog, and in `baton_host_unsent_bytes`. Without a cap nothing changes.

**Test.** The script of this name.
It is timed: on overloaded cores the link is too slow for its pauses, and it failed 1 run of 2 there. It passed 6 of 6 otherwise.
