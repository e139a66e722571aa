# A spec names its backend

## The problem

26 of the 38 fields of a spec said how a simulated guest behaves, and the controller and the command line both read them. A host could
start only `baton-vm`. A test hook sat in `Readiness::on_answer`, on the path of every acknowledgment. The simulated guest's journal was
written out by hand in five files of the service. A real guest would have had to step round each of these.

## Settings: typed, and not opaque

The first plan was `bytes backend_config`. It was dropped before it was built, once we listed who holds a spec with today's fields: API
clients, the store, backups, agents that have yet to be upgraded, and running VM processes, which hand theirs back when the store has lost
it. Each would have needed a conversion, some in both directions, and JSON and reflection would have shown base64.

So each backend has one typed field, and the simulated one keeps the name and number that it had. Nothing is converted. It is not a
`oneof`, since moving a field into one changes the code that some languages generate. The settings are opaque by a rule instead:
`tests/layout` fails if anything under `src/` reads a behaviour. The checks and the flags are handed in by two `main.cc` files.

An empty backend means `simulated`, and so does a host's empty list. That is what every stored record says.

## The test hook

`AckProvoker` wraps the agent's hypervisor and peers. It holds an acknowledgment's frame until the VM answers `provoke`. Before, the
agent had already taken the acknowledgment, and held it inside the gate's own state. Now it is only a slow frame, which is lost if its link
goes down, like any other. The wrapper holds frames only for the attempt in which it has seen `precopying`, so one that is sent to the wrong
host still reaches the agent as a protocol error.

## The journal

It cannot move out of the service, since a claim writes the new owner and the journal in one transaction, and a recovery raises the epoch
and reads the journal in one. `control::Journal` adds its operations to the caller's transaction, and adds none unless the backend is
`simulated`. A record's spec never changes, so a VM without a journal cannot have keys left from one. `migration::JournalRelay` needs no such
test: it passes on only what a process gave it.

The check on the epoch guards only the journal. It does nothing for a real guest's disk.
