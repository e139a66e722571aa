# A refused deletion ended a later VM of that name

A script ran `baton vm delete db`, was told that there was no such VM, and created one. A controller that had lost the
store for under 3 s still held the command's first try, and deleted the new VM with its journal.

The refusal left no receipt, and the request named only the VM's name.

Either of two rules now prevents it. A key has one outcome
([refused-delete-ends-the-vm](refused-delete-ends-the-vm.md)), and a deletion names the VM that its sender saw
([repeated-delete-ends-another-vm](repeated-delete-ends-another-vm.md)).

The script of this name shows it, and `tests/control/late_request_test.cc` tests each rule alone. The costs are those of
the two rules.
