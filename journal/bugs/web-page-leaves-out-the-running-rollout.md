# The web page left out the running rollout

**How it showed.** With 100 ended rollouts, a running one whose name sorted after theirs was not shown. Found by an independent test of the clients.

**Cause.** The page sorted only the first page of the list.

**Fix.** It reads every page, and puts the unfinished rollout first.

**Test.** The script of this name.
