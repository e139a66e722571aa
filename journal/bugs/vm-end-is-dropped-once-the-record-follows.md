# `vm end` said that a copy was ended, and it ran on

**How it showed.** The order was accepted while the VM's recorded host was away. That host returned before the order had gone
out, and the record followed the copy. A tester of the clients found it.

**Cause.** Records followed any copy that fitted, even one that an operator had ended.

**Fix.** No record follows a copy that has an order to end.

**Test.** The script of this name.
