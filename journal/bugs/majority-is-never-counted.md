# A majority was never counted

Three controllers each served a third of the hosts, and could not reach each other. Every host was up, but VMs that went
down stayed down.

Controllers told each other by gossip which hosts had attached.

Each now writes its own hosts' votes into one record in the store.

The reproduction `majority-is-never-counted` shows it. The script restarts the VM's agent too, since a run that has held
its VM no longer needs a majority.

A new timeline takes up to one write for each voter, where it took one in all. Gossip has one field less.
