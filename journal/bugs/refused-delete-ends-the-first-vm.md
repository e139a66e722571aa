# A deletion that was refused had ended another VM

**How it showed.** `vm delete a b` exited with 4, and mentioned only b. It had ended a. A tester of the clients found it.

**Cause.** It deleted one by one, and stopped at the first refusal with that refusal alone. `vm create --count` did the like.

**Fix.** A name that was not found goes first, so a mistyped one stops the command before it ends anything. After a partial
success both commands exit with 1, and say what was done.

**Test.** The script of this name.

**Cost.** A `vm create --count` that runs out of room part of the way exits with 1, where it used to exit with 4.
