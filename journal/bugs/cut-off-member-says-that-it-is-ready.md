# A member that was cut off told systemd that it was ready

**How it showed.** A member was restarted, heard nothing from the others, and said that it was ready while they served. A script would then restart the next, and stop the store.
It was a known limit, left by [an earlier fix](member-that-cannot-rejoin-says-that-it-is-ready.md).

**Cause.** It took silence for proof that the others were stopped. It did the same during an election, and if their certificates were bad.

**Fix.** It is ready without serving only if it knows that the others have no majority. A member counts against one if it says that it waits, or if its machine refuses the connection.

**What is left.** A firewall that answers with a reset or "port unreachable" looks the same as a stopped member.

**Test.** `test_a_member_that_hears_nothing_from_the_others…`, and `MemberRules.TheOthersMayServe…`.

**Cost.** While the machines of a majority are off or silent, `systemctl start baton-store` does not return. The member itself runs meanwhile.
