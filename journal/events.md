# Recording what happened

## The problem

After a bad night, the only account was in the logs of several controllers. Finished migrations are kept for an hour. A stream of events needs a cursor that
means the same on every controller, and must not slow a drain.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Each controller works events out from its own mirror | Free, but a mirror that lists the store again after a lost watch misses the states in between, and a new controller has no past |
| A write after each change | A controller that dies in between loses the event, and a retry repeats it |
| A sequence number in each event | Every writer would compare and swap one counter |
| Each caller adds its event to its transaction | Right, but a dozen callers must remember to |
| **`Context::commit` compares each record that is put with the mirror's, and adds the events** | One place. It costs a second parse of each such record, which was not measured, and no round trip |

The cursor is the revision at which the event was stored, with its name to order those that share one. A controller takes in its own writes ahead of
its watch, so it serves only events that the watch has passed. A restore gives every key a new revision, so a cursor also names the generation.

Failures and other events have separate bounds, since a rollout of 40,000 hosts makes 80,000 of the second kind. Each VM has a limit too, or one that keeps crashing would push out the rest.

## Left to do

- A rollout that halts has no event of its own, since that state is not stored. The failures of its hosts have.
- Each event is one more operation in its transaction. On a stock etcd, with 128 at most, that limits `FenceHosts` to 40 hosts. That was counted, not tried.
