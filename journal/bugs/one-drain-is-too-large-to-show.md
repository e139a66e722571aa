# One drain could be too large to show

With a long selector, and a thousand blocked VMs with long reasons, a running drain took more than the 4 MiB that a gRPC
client accepts. It could then be neither shown nor listed.

Only the record of a drain that is over was cut short.

Any view of a drain now drops blockers until it is under 3 MiB. The counts stay whole.

`ApiTest.ADrainWithManyWordyBlockersFitsOneAnswer` shows it.

A drain's selector may take 1 MiB at most, since every answer repeats it.
