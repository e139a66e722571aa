# A new certificate was never used if it was unreadable for a moment

An operator copied a host's new files in, and gave them to the service's user a moment later. A peer connected in
between, and the host showed the old certificate to its peers until it restarted.

The agent noted that it had seen the files before it had read them, and a change of owner did not count as a change.

A change of owner or mode now counts, for a member of the store too. An agent also tries unusable files again twice a
second while connections are made, and warns once.

`tests/reproductions/security/new-certificate-is-never-used.py` shows it.

It costs nothing.
