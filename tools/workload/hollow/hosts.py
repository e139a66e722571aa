"""Makes a hollow host suffer a fault, by giving orders to the process that runs it."""

import asyncio
import collections
import contextlib
import json
import socket

_POLL_S = 0.005


class Orders:
    """A connection to one process. Giving an order never waits, since the process may be held at a test point."""

    def __init__(self, path):
        self.path = path
        self._socket = None
        self._unanswered = 0
        # Orders for whole racks do not fit the socket's buffer.
        self._unsent = bytearray()
        self._half_answer = b""
        self._exchanging = None
        self._count = 0

    def give(self, **order):
        if not self._socket:
            self._socket = socket.socket(socket.AF_UNIX)
            self._socket.connect(str(self.path))
            self._socket.setblocking(False)
        self._unsent += json.dumps(order).encode() + b"\n"
        self._unanswered += 1
        self._exchange()
        if not self._exchanging or self._exchanging.done():
            self._exchanging = asyncio.create_task(self.obeyed())

    async def ask(self, **order) -> int:
        """For an order whose answer is a number."""
        self.give(**order)
        await self.obeyed()
        return self._count

    async def obeyed(self):
        """This runs even if nobody waits for it: the process reads no more orders while its answers are unread."""
        while self._exchange():
            await asyncio.sleep(_POLL_S)

    def _exchange(self):
        """Returns how many answers are still to come."""
        if self._unsent:
            with contextlib.suppress(BlockingIOError):
                del self._unsent[: self._socket.send(self._unsent)]
        return self._read_answers()

    def _read_answers(self):
        text = self._half_answer
        with contextlib.suppress(BlockingIOError):
            text += self._socket.recv(1 << 16) if self._unanswered else b""
        *answers, self._half_answer = text.split(b"\n")
        for answer in answers:
            if answer.isdigit():
                self._count = int(answer)
            elif answer != b"ok":
                raise RuntimeError(f"{self.path} refused an order: {answer}")
        self._unanswered -= len(answers)
        return self._unanswered


class NoDisk:
    """A hollow host writes no checkpoints, so a fault of its disk is just a crash."""

    data = None

    def cut_power(self):
        pass

    def restore_power(self):
        pass

    def replace_contents(self, copy):
        pass


class HollowHost:
    """What a fault needs of a Node."""

    role = "host"
    run_dir = None
    disk = NoDisk()

    def __init__(self, name, orders, clock):
        self.name = name
        # Its process's, which it shares with the other hosts there.
        self.clock = clock
        self.faults = collections.Counter()
        self._orders = orders

    def start(self):
        self.order("START")

    def freeze(self):
        self.order("PAUSE")

    def thaw(self):
        self.order("CONTINUE")

    def kill_program(self):
        self.order("KILL")

    def kill(self, frozen):
        self.order("CRASH")

    async def program_gone(self):
        await self._orders.obeyed()

    all_gone = program_gone

    def order(self, action, **fields):
        self._orders.give(host=self.name, action=action, **fields)


class HollowNetwork:
    """The links of hollow hosts. Its methods are those of a Fabric, and likewise return their undoing."""

    def __init__(self, plan, hosts):
        self._plan = plan
        self._hosts = hosts
        self._slowed_to = collections.defaultdict(list)

    def drop(self, node, towards=(), coming_from=()):
        if towards is None:
            cuts = [(node, "")]
        else:
            cuts = [(node, peer) for peer in towards] + [(peer, node) for peer in coming_from]

        def order_all(action):
            for sender, receiver in cuts:
                self._hosts[sender].order(action, peer=receiver)

        order_all("CUT")
        return lambda: order_all("MEND")

    def slow(self, node, mbit):
        slowed_to = self._slowed_to[node]

        def set_link():
            mbit_now = min(slowed_to, default=self._plan.hosts[node].group.link_mbit)
            self._hosts[node].order("SET_LINK", link_mbit=mbit_now)

        def undo():
            slowed_to.remove(mbit)
            set_link()

        slowed_to.append(mbit)
        set_link()
        return undo
