# A source could cut its destination off from the controllers

A host that was taken over handed a VM to an honest one, with 300 KiB in an unknown field of its state. The honest host
lost its stream each time that it attached, even after the liar was revoked.

The VM's process kept the field, and put it in the journal entry that goes with its claim. That was over the
controller's bound.

A VM's process drops unknown fields from all that it unpacks, and an agent drops them from every frame. What is left of
a VM's state has passed `FoldRules::accepts`, and so fits the journal.

`tests/reproductions/security/source-cuts-its-destination-off.py` shows it.

A later version cannot pass a new field through this one.
