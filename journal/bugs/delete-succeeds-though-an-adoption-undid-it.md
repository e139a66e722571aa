# `baton vm delete` succeeded although an adoption had undone it

**How it showed.** The deletion waited for an absent host, and an operator adopted another copy. The command said "Deleted 1 VM"
while both copies ran. A tester of the clients found it.

**Cause.** It took any state but `deleting` for a later VM of that name.

**Fix.** A repeat of `DeleteVm` shows that very VM if it still exists. The command then exits with 1, and says why.

**Test.** The script of this name.
