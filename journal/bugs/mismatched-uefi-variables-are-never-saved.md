# UEFI variables that did not fit their firmware were never saved

**How it showed.** An independent test of imports gave the 4 MiB firmware the variables of the 2 MiB one. The guest ran, and a variable was gone after a stop. So it was with `,secure` and firmware that lacks SMM.

**Cause.** OVMF that cannot find or write its store carries on in memory, and says nothing.

**Fix.** A boot, and an import, refuse OVMF whose size and its variables' do not add up to whole MiB, OVMF that has its variables within it, and with `,secure` a build without SMM.
Nothing outside the compressed volume tells the last from a build with SMM, so its start is unpacked, and searched for the flash driver that only such a build has.
To wait for the firmware's first write instead would have needed a time limit, and a guest that had already run.

**Cost.** Baton links liblzma. A guest that runs with such files still moves, but does not boot again until they are put right.

**Test.** The script of this name, and `tests/qemu/test_firmware.py`.
