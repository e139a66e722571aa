# `drain list` failed once the drains were large

After twelve drains that each named 50,000 hosts, `baton drain list` failed for everybody with exit status 4.

Pages were filled by count, each drain repeats its selector, and a gRPC client takes 4 MiB at most.

A page of drains now also ends once it has passed 256 KiB. The selectors are left as they were given, so the fix does
not depend on names being repeated.

The script of this name shows it, and `ApiTest.APageOfLargeDrainsIsShort` does with names that differ.

A long list takes more calls.
