# A founder with a wrong clock issued itself an expired certificate

A member's machine booted with its clock at 1970, and founded the store. The others could never join, even after the clock
was corrected.

A member signs a certificate for its own etcd. That ran for ten years by the machine's clock, and was not issued again.

It now ends when the member's own certificate does, so no clock is read.

The script shows it.

Cost: none, since the chain was never good for longer than the member's certificate.
