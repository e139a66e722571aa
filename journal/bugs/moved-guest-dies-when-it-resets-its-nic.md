# A guest that had moved died when it reset its NIC

**How it showed.** After any migration, unbinding the NIC's driver or powering off ended QEMU with SIGSEGV, and the guest was booted again.
An independent test of the promises under load found it.

**Cause.** Baton set `announce-rounds` to 0, so that QEMU would not announce the guest before the grant. By its public source, QEMU then
frees the NIC's announcement timer as it loads, and uses it at the next reset.

**Fix.** One round, with the links set down in QEMU until the grant. The guest's own link state arrives with its devices, so it sees nothing
of that.

**Test.** The script of this name, and `test_a_guests_address_moves_only_with_the_grant_and_it_may_then_reset_its_nic`.

**Cost.** One monitor command for each NIC in the pause. A guest that an older version moved keeps the fault until it next moves or
restarts.
