# An import booted another storage's disk

**How it showed.** An independent test of imports had two storages. The VM went to a host of the other one, and ran an older file of the same name. A mistyped `--images` passed the dry run.

**Cause.** A spec has only its images' names, and nothing compared `--images` with a host's storage.

**Fix.** The import reads the `storage-id` beside that folder, and refuses a folder that has none, or whose storage no host has. `CreateVmRequest.storage` keeps the VM to those hosts.
The command could have chosen a host itself, but would then have needed the controller's rules on room and groups.

**Cost.** The machine must mount the whole storage, and not only its folder of images.

**Left.** A controller of an earlier release ignores the field, so with several storages give `--on` until all are upgraded. A copy of the storage has the same id, and passes.

**Test.** The script of this name, and `test_a_vm_goes_only_to_a_host_of_the_storage…`.
