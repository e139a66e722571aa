# Two operators went back to an earlier journal, and the second undid the first

Both ran `baton vm recover db --earlier-journal`. The second ended the good copy and started the VM from the bad journal
again, so a confirmed write read 0.

The call said only "one further back", and nothing could tell that it was out of date.

The command now needs `--etag`, as `baton vm show` gave it when the operator judged the copy. That names the record, and
so both journals. The first operator's write changes it, and the second is refused.

In the script of this name both operators quote the etag that they saw, and the second also tries without one. See also
`RestoreTest.AnOperatorsWordIsRefusedIfTheVmOrTheCopyHasChangedSince`.

It costs one more flag, and a refusal if the record changes for any other reason meanwhile. Simulator seed 94160910 led
here, but its own failure was the checker's: a copy may still confirm an input that its journal held when it was set
aside. The checker now demands exactly that, and `journal_checker_test.cc` shows that it allows no more.
