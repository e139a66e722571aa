# A member that was cut off told systemd that it was ready

**How it showed.** A member was restarted, heard nothing from the others, and said that it was ready while they served. A script would then restart the next, and stop the store.
It was a known limit, left by [an earlier fix](member-that-cannot-rejoin-says-that-it-is-ready.md).

**Cause.** It took silence for proof that the others were stopped. It did the same during an election, and if their certificates were bad.

**Fix.** It is ready without serving only if it knows that the others have no majority. A member counts against one if it says that it waits, or if its machine refuses the connection.

**A firewall that rejects** fails `connect()` just as a closed port does. So the member now dials once more, with `IP_RECVERR`, which shows an ICMP error, and with a socket filter that
drops what arrives on the loopback device, as its own firewall's resets do. `firewalled-member-says-that-it-is-ready` tries three firewalls on IPv4 and IPv6: 0.3.0 was ready behind all six, and now none is.
To go by whether the store served when the member stopped was not built: the first start after a planned stop of all three would never return.

**What is left.** A reset that another machine's firewall sends is the very packet that a closed port sends, so no fix is possible there.

**Test.** `test_a_member_that_hears_nothing_from_the_others…`, and `MemberRules.TheOthersMayServe…`.

**Cost.** While the machines of a majority are off or silent, `systemctl start baton-store` does not return. The member itself runs meanwhile.
