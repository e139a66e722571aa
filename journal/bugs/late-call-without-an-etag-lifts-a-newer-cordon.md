# A late call without an etag undoes a newer change (open)

An uncordon that was held up on its way lifts a cordon that was made after it was sent.

[Late changes are refused](late-change-undoes-a-newer-one.md) by the etag that they quote. The command line always sends one, but the API
requires it only of calls that destroy something.

What is left to try is to require it of every call that takes one. Each client of the API would then have to read it first.

The reproduction of this name shows it, and is expected to fail.
