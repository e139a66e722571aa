# A VM was said to stay on a host that was powered off

**How it showed.** The source of a migration was fenced, and the VM resumed elsewhere. `baton migration explain` said that it
"stays on" the source. A tester of the clients found it.

**Cause.** The words claimed more than the migration's record knows.

**Fix.** They say only that this migration did not move it.

**Test.** The script of this name. Two tests that quote the sentence follow it.
