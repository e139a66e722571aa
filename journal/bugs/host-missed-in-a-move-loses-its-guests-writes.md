# A host that is missed in a move of the storage loses its guest's writes

**How it showed.** Two hosts had the copy and one kept the original. Its guest synced a write there, and booted from the copy after a fence. Found by an independent test of storages.

**Cause.** One guest raised the mark for all, and hosts with the copy vouched for each other.

**Fix.** [Each guest has its own mark](../each-guests-own-mark.md). And a witness that does not see a run lists its own run again, so that the others check it with a file that no earlier copy has.

**Test.** The script of this name, `guest_mark_test.cc`, and `test_a_witness_that_has_a_copy_does_not_condemn_the_original`.
