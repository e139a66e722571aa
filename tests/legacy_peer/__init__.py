"""A legacy (version 1) host, written from docs/protocol.md and the .proto files, that shares no code with Baton.

It cannot run a VM, since a VM's state is opaque. It keeps the bytes that one host sends it, and sends them on to the
next, where the VM must then run. It speaks the whole protocol in both roles, but does not survive a restart.
"""
