# Two guests could be given one MAC address

**How it showed.** `vm create --nic br0,mac=…` accepted an address that another guest had on that bridge, so each could take the other's frames. It was among the known issues, with no test.

**Cause.** A spec was checked only by itself.

**Fix.** A controller indexes guests by bridge and address, given or derived, and refuses to create a second. A key in the store orders creations that race.
Guests that already share an address keep it, and `vm recover` does not check.

**Cost.** One more key in a creation's transaction for each NIC. A spare guest can no longer be kept, stopped, with another's address.

**Test.** `tests/qemu/test_mac_addresses.py`.
