# A repeated `vm create` said that it had made fewer VMs than it had

**How it showed.** `baton vm create web --count 4 --on host` made its four VMs. A host joined, and the command was repeated with
its key. It said "created 3 of 4 VMs", and exited with 1. Nothing was made twice. A tester of the command line found it.

**Cause.** The command deals the VMs over the hosts that the name stands for now. So one request named another host, and was
refused as a different request under a used key.

**Fix.** A request whose host was chosen from a group names that group, in `host_group`. Its key then stands for the group, and
not for the host. A repeat with another group, or with a single host, is still refused.

**Test.** The script of this name.

**Cost.** A new field. Such a command is refused as a different request if it is repeated across the upgrade to this version, of
the command line or of the controller that answers. Nothing is made twice then either.
