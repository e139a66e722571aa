"""Takes a stock Debian from libvirt to Baton, as an operator would. scripts/from-libvirt runs it."""
